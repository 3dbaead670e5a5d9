package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.cli.query.TimeArguments;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A time range and an advertiser, for commands that take no filters. */
final class RangeOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Inclusive start: " + TimeArguments.FORMS + ".")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Exclusive end. Default: now.")
  private @Nullable String to;

  @Option(names = "--advertiser", paramLabel = "ID", description = "Default: all advertisers.")
  private @Nullable Long advertiser;

  boolean isPresent() {
    return from != null || to != null || advertiser != null;
  }

  /** Returns the fields of a request, with times that have no offset read in zoneName. */
  ObjectNode createSelection(String zoneName) {
    if (from == null) {
      throw new ParameterException(command.commandLine(), "Missing --from");
    }
    return Json.MAPPER
        .createObjectNode()
        .put("advertiser", advertiser)
        .put("time_zone", zoneName)
        .put("from", TimeArguments.formatRequestTime(command, from))
        .put("to", TimeArguments.formatRequestTime(command, Objects.requireNonNullElse(to, "now")));
  }
}
