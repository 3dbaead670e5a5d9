package com.caravel.adrollup.transport.system;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command lines of child JVMs. */
public final class JvmCommands {
  /** This JVM's launcher. */
  public static final String EXECUTABLE =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  private JvmCommands() {}

  /** Returns a mutable command line that runs mainClass from this JVM's class path. */
  public static List<String> createCommand(
      List<String> jvmOptions, Class<?> mainClass, String... arguments) {
    List<String> command = new ArrayList<>(List.of(EXECUTABLE));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    command.addAll(List.of(arguments));
    return command;
  }
}
