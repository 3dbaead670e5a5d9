package com.caravel.adrollup.client;

/**
 * The outcome of sending one event.
 *
 * @param code a stable error code, or "" if the event is saved
 * @param detail a description of the error, or "" if the event is saved
 */
public record SendResult(Status status, String code, String detail) {
  static final SendResult SAVED = new SendResult(Status.SAVED, "", "");

  public enum Status {
    /** The event is on disk on two nodes, and counts exactly once. */
    SAVED,
    /** The event is invalid. Sending it again would not help. */
    REJECTED,
    /** The event may or may not be saved. Sending it again is safe. */
    FAILED
  }

  static SendResult rejected(String code, String detail) {
    return new SendResult(Status.REJECTED, code, detail);
  }

  static SendResult failed(String code, String detail) {
    return new SendResult(Status.FAILED, code, detail);
  }

  public boolean isSaved() {
    return status == Status.SAVED;
  }
}
