package com.caravel.adrollup.testing.simulation.topology;

import com.caravel.adrollup.control.change.DeclareFields;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.schema.SchemaFile;
import com.caravel.adrollup.model.schema.SchemaRules;
import com.caravel.adrollup.testing.simulation.SealRun;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import java.util.List;

/**
 * A simulation run of another mode, during which two operators declare fields concurrently. The
 * clients use each field as soon as its declaration is done.
 */
public final class SchemaRun {
  private static final int MAX_START_DELAY_MS = 6_000;
  private static final List<String> FILES =
      List.of(
          """
          {"dimensions": {"deal_id": {"type": "string"}}, "amounts": {"fee_micros": {"money": true}}}""",
          """
          {"dimensions": {"line_item": {"type": "integer"}},
           "event_types": {"viewable": {"metric": "viewables"}, "skip": {"metric": "skips"}}}""");

  private SchemaRun() {}

  public static SimulationRun.Result runSeed(long seed) {
    return switch (Math.floorMod(seed, 4)) {
      case 0 -> TopologyRun.runSeed(seed, SchemaRun::startDeclarations);
      case 1 -> TierRun.runSeed(seed, SchemaRun::startDeclarations);
      case 2 ->
          SealRun.runSeed(
              seed,
              TopologyRun.listFaults(),
              run -> {
                MachineProvisioner.attachTo(run.getCluster());
                startDeclarations(run);
              });
      default -> ServingRun.runSeed(seed, SchemaRun::startDeclarations);
    };
  }

  private static void startDeclarations(SimulationRun run) {
    SimulatedCluster cluster = run.getCluster();
    run.getQueryClient().countAllTypes();
    for (String json : FILES) {
      SchemaFile file = SchemaFile.parseFile(json);
      cluster
          .getSimulation()
          .getScheduler()
          .schedule(
              cluster.getSimulation().getRandom().nextInt(MAX_START_DELAY_MS),
              () -> {
                var _ =
                    SimulatedOperator.startChange(cluster, new DeclareFields(file))
                        .thenRun(
                            () ->
                                cluster
                                    .getSimulation()
                                    .getScheduler()
                                    .schedule(0, () -> useFields(run, file)));
              });
    }
  }

  private static void useFields(SimulationRun run, SchemaFile file) {
    Schema current = run.getCluster().getTopology().schema();
    if (!SchemaRules.activateFields(SchemaRules.applyFile(current, file), file, 0)
        .equals(current)) {
      throw new InvariantViolation(
          InvariantViolation.Invariant.CONVERGENCE,
          "The declaration of %s is done, but schema=%s".formatted(file, current));
    }
    run.getHistory().setSchema(current);
  }
}
