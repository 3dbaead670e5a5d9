package com.caravel.adrollup.testing;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the dependencies between the packages of the product's modules. */
class ArchitectureTest {
  private static final String ROOT = "com.caravel.adrollup.";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/com/caravel/adrollup/testing/"))
          .importPackages("com.caravel.adrollup");

  @ParameterizedTest
  @ValueSource(strings = {"store", "query", "cli"})
  void packagesHaveNoCycles(String module) {
    slices()
        .matching(ROOT + "(**)")
        .should()
        .beFreeOfCycles()
        .check(CLASSES.that(resideInAPackage(ROOT + module + "..")));
  }

  @Test
  void otherModulesUseOnlyTheApiOfTheStore() {
    String[] apiPackages =
        Stream.of("store", "store.access", "store.archive", "store.error")
            .map(name -> ROOT + name)
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideOutsideOfPackage(ROOT + "store..")
        .should()
        .dependOnClassesThat(
            resideInAPackage(ROOT + "store..").and(resideOutsideOfPackages(apiPackages)))
        .check(CLASSES);
  }
}
