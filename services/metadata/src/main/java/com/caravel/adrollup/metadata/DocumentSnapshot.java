package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.topology.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The documents as of one committed entry of the log. Immutable. */
public final class DocumentSnapshot {
  private final MetadataReplica.View view;
  private final Topology topology;

  DocumentSnapshot(MetadataReplica.View view, Topology topology) {
    this.view = view;
    this.topology = topology;
  }

  /** Returns the revisions of kind, in the order of their keys. */
  public List<DocumentId> listIds(String kind) {
    return view.documents().listIds(kind);
  }

  public @Nullable DocumentId findRevision(String kind, String name) {
    return view.documents().findRevision(kind, name);
  }

  /** Returns a topology that is at least as new as that of the entry. */
  public Topology getTopology() {
    return topology;
  }

  MetadataReplica.View getView() {
    return view;
  }
}
