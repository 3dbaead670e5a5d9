package com.caravel.adrollup.transport;

/** The body of a message that has no fields. */
public record Empty() implements RepeatedBody {
  public static final Message<Empty> MESSAGE = Message.of(new Empty());
}
