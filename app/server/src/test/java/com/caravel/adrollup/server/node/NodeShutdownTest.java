package com.caravel.adrollup.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeShutdownTest {
  private final BlockingQueue<Throwable> haltCauses = new LinkedBlockingQueue<>();

  @Test
  void taskThatFindsTheStoreClosedDuringTheShutdownDoesNotHalt(@TempDir Path root)
      throws Exception {
    CompletableFuture<String> failure = new CompletableFuture<>();
    // Resources are closed in reverse order, so this one follows the store.
    Feature lateTask =
        context ->
            context.addResource(
                () -> {
                  context.getEnvironment().loop().execute(() -> pinSnapshot(context, failure));
                  failure.get(20, TimeUnit.SECONDS);
                });
    try (TestCluster cluster = new TestCluster(root, "http");
        Node node =
            Node.start(
                cluster.readConfig("central-1"),
                Stream.concat(Stream.of(lateTask), Features.ALL.stream()).toList(),
                haltCauses::add)) {
      TestCluster.waitUntil(
          () -> node.getContext().getComponent(Replica.class).getStatus().store() != null);
    }

    assertThat(failure).isCompletedWithValue("The store is closed");
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void sameFailureHaltsARunningNode(@TempDir Path root) throws Exception {
    IllegalStateException failure = new IllegalStateException("The store is closed");
    try (TestCluster cluster = new TestCluster(root, "http");
        Node node = Node.start(cluster.readConfig("central-1"), List.of(), haltCauses::add)) {
      node.getContext()
          .getEnvironment()
          .loop()
          .execute(
              () -> {
                throw failure;
              });

      assertThat(haltCauses.poll(60, TimeUnit.SECONDS)).isSameAs(failure);
    }
  }

  private static void pinSnapshot(NodeContext context, CompletableFuture<String> failure) {
    try {
      context.getComponent(Replica.class).getStore().pinSnapshot().close();
    } catch (IllegalStateException e) {
      failure.complete(e.getMessage());
      throw e;
    }
  }
}
