package com.caravel.adrollup.reconcile;

/** A check of replica that could not be made. */
record Omission(String replica, String reason) {}
