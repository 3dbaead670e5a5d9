package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.model.schema.FieldState;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.schema.SchemaFile;
import com.caravel.adrollup.model.schema.SchemaRules;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;

/**
 * Adds the fields of file to the schema. One version stages them, and the next activates them once
 * every site has the first, so that no site rejects what another has accepted.
 */
public record DeclareFields(SchemaFile file) implements TopologyChange {
  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    Schema staged = SchemaRules.applyFile(topology.schema(), file);
    Schema active = SchemaRules.activateFields(staged, file, observation.wallTimeMs());
    Step.Publish activation = createStep(topology, active, "Activating the changes of the schema");
    boolean isComplete = active.equals(topology.schema());
    boolean addsInput =
        !staged.fields().stream()
            .filter(field -> field.kind() != FieldKind.METRIC)
            .allMatch(
                field -> field.state() != FieldState.STAGED || active.fields().contains(field));
    // A staged field makes a site refuse whole requests, so none is staged while a site is missing.
    Step.Wait wait = Step.Wait.createUnlessFenced(observation, "confirm the schema");
    if (wait != null && (addsInput || (isComplete && namesInput()))) {
      return wait;
    } else if (isComplete) {
      return new Step.Done("The schema is in effect");
    }
    return addsInput && !staged.equals(topology.schema())
        ? createStep(topology, staged, "Sending the new fields to all sites")
        : activation;
  }

  private boolean namesInput() {
    return file.entries().stream().anyMatch(entry -> entry.kind() != FieldKind.METRIC);
  }

  private static Step.Publish createStep(Topology topology, Schema schema, String description) {
    return new Step.Publish(new TopologyBuilder(topology).setSchema(schema).build(), description);
  }
}
