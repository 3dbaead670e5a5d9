package com.caravel.adrollup.testing;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.transport.MemoryBudget;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.concurrent.Executors;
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
  void memoryBudgetLeavesPartOfTheHeapFree() {
    assertThat(Stream.of(MemoryBudget.values()).mapToLong(MemoryBudget::getBytes).sum())
        .isLessThanOrEqualTo(Runtime.getRuntime().maxMemory() * 85 / 100);
  }

  /** A share that is derived from the heap's size elsewhere would be outside the budget. */
  @Test
  void onlyTheMemoryBudgetDividesTheHeapOfACentralNode() {
    noClasses()
        .that()
        .resideInAnyPackage(
            Stream.of(
                    "store",
                    "replica",
                    "mirror",
                    "engine",
                    "query",
                    "export",
                    "reconcile",
                    "billing",
                    "metadata",
                    "control",
                    "server.query",
                    "server.export")
                .map(name -> ROOT + name + "..")
                .toArray(String[]::new))
        .and()
        // It sizes the direct memory, whose default limit is the size of the heap.
        .doNotHaveSimpleName("StoreLimits")
        .should()
        .callMethod(Runtime.class, "maxMemory")
        .check(CLASSES);
  }

  /** The simulation schedules only the threads and waits of a node's {@code Threads}. */
  @Test
  void billingStartsNoThreadAndNeverSleepsByItself() {
    noClasses()
        .that()
        .resideInAnyPackage(ROOT + "metadata..", ROOT + "reconcile..", ROOT + "billing..")
        .should()
        .callMethod(Thread.class, "sleep", long.class)
        .orShould()
        .callMethod(Thread.class, "ofVirtual")
        .orShould()
        .callMethod(Thread.class, "ofPlatform")
        .orShould()
        .callMethod(Executors.class, "newVirtualThreadPerTaskExecutor")
        .check(CLASSES);
  }

  @Test
  void otherModulesUseOnlyTheApiOfTheStore() {
    String[] apiPackages =
        Stream.of("store", "store.access", "store.archive", "store.error")
            .map(name -> ROOT + name)
            .toArray(String[]::new);
    var internalClasses =
        resideInAPackage(ROOT + "store..").and(resideOutsideOfPackages(apiPackages));
    noClasses()
        .that()
        .resideOutsideOfPackages(ROOT + "store..", ROOT + "serving..")
        .should()
        .dependOnClassesThat(internalClasses)
        .check(CLASSES);
    // Serving tables are files too, and share the store's bit packing and mapped reads.
    noClasses()
        .that()
        .resideInAPackage(ROOT + "serving..")
        .should()
        .dependOnClassesThat(internalClasses.and(resideOutsideOfPackages(ROOT + "store.column")))
        .check(CLASSES);
  }
}
