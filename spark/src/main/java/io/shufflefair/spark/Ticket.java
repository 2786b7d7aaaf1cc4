package io.shufflefair.spark;

/** What lets a stage's fetches into a coflow. */
final class Ticket {
  final String text;

  /** The tenant's standing ticket, which parks a claim, or null if the driver has none yet. */
  final String standingText;

  Ticket(String text, String standingText) {
    this.text = text;
    this.standingText = standingText;
  }

  Ticket standingTicket() {
    return new Ticket(standingText, standingText);
  }

  boolean sameAs(Ticket other) {
    return other != null && text.equals(other.text);
  }
}
