package com.caravel.adrollup.transport;

/**
 * Marks an immutable JSON body that has few distinct values, and is sent with each batch. Its
 * encoding and decoding are cached by value (journal/site-hand-offs.md).
 */
public interface RepeatedBody {}
