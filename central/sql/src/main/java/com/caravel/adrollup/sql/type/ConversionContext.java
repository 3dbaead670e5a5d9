package com.caravel.adrollup.sql.type;

import com.caravel.adrollup.model.time.Zone;
import java.time.Instant;

/** What the conversion of a value depends on. */
public interface ConversionContext {
  Zone getZone();

  /** Returns the time at which the transaction began. */
  Instant getTransactionTime();

  /** Returns the catalog object of a type such as regclass, by its Long oid or String name. */
  ObjectReference resolveObject(SqlType type, Object oidOrName);
}
