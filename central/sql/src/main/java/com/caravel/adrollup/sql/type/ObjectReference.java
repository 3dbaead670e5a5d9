package com.caravel.adrollup.sql.type;

/** A value of a type such as {@code regclass}: an oid that is displayed by its name. */
public record ObjectReference(long oid, String name) {}
