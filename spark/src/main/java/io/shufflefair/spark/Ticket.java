package io.shufflefair.spark;

/** What lets a stage's fetches into a coflow. */
final class Ticket {
  final String text;

  /** The tenant's standing ticket, or null if the driver has none yet. */
  final String standingText;

  /** This is the standing ticket itself, as no coflow could be had for the stage. */
  final boolean standing;

  Ticket(String text, String standingText) {
    this.text = text;
    this.standingText = standingText;
    standing = text.equals(standingText);
  }

  Ticket standingTicket() {
    return new Ticket(standingText, standingText);
  }

  boolean sameAs(Ticket other) {
    return other != null && text.equals(other.text);
  }
}
