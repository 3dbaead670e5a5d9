package com.caravel.adrollup.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.DiskReserve;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentProtocolTest {
  @Test
  void suppliesTheRevisionThatReplacedAListedOne() throws IOException {
    Simulation simulation =
        new Simulation(1, Simulation.createTopology(List.of("east"), 1, Settings.DEFAULTS));
    NodeEnvironment source = simulation.getMachine("central-1").start();
    LocalDocuments documents = new LocalDocuments(source.disk());
    DocumentProtocol.registerHandlers(source, documents);
    DocumentId listed = writeRevision(documents, 1);
    DocumentId newest = writeRevision(documents, 2);

    Message<DocumentId> response =
        simulation.await(
            simulation
                .getMachine("central-2")
                .start()
                .rpc()
                .call("central-1", Lane.BACKLOG, DocumentProtocol.GET, Message.of(listed), 1000));

    assertThat(response.body()).isEqualTo(newest);
    assertThat(DocumentProtocol.copyPayload(response)).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {DocumentId.READ_KIND, DocumentId.REPEATS_KIND, Ledger.DOCUMENT_KIND})
  void storesWhatQueriesAndExpiriesNeedOnAFullDisk(String kind) throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    LocalDocuments documents = new LocalDocuments(disk);
    DiskReserve.fillReserve(disk);
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());
    byte[] content = {1};
    DocumentId id = new DocumentId(kind, "name", 1, DocumentId.computeDigest(content));

    documents.writeContent(id, content);

    assertThat(documents.readContent(id)).isEqualTo(content);
  }

  private static DocumentId writeRevision(LocalDocuments documents, int version)
      throws IOException {
    byte[] content = {(byte) version};
    DocumentId id = new DocumentId("kind", "name", version, DocumentId.computeDigest(content));
    documents.writeContent(id, content);
    return id;
  }
}
