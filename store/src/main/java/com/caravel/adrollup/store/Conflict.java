package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Event;

/** Two different bodies of one identity and revision. */
public record Conflict(Event winner, Event loser) {}
