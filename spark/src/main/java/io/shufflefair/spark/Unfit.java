package io.shufflefair.spark;

/** Says that this Spark lacks something that the plugin needs, so that its jobs can only run unscheduled. */
final class Unfit extends Exception {
  Unfit(String why) {
    super(why, null, false, false);
  }

  /** Returns the warning for such a job. Only the plugin's tunnels encrypt, so with a host that asks for that it throws. */
  String warning(boolean hostEncrypts) {
    String remedy = ": use a newer shufflefair-spark.jar";
    if (hostEncrypts) {
      throw new CannotStart(getMessage() + ", and this host has encrypt_payload" + remedy);
    }
    return "shuffles run unscheduled, because " + getMessage() + remedy;
  }
}
