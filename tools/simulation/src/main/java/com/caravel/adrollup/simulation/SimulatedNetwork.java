package com.caravel.adrollup.simulation;

import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Network;
import com.caravel.adrollup.transport.Timer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delivers messages after a random delay, so in any order; can drop, repeat and block them. */
public final class SimulatedNetwork {
  private static final int JITTER_MS = 3;
  private static final int MAX_FAULT_DELAY_MS = 20_000;

  /** Observes the messages that reach a node. It must not change the buffers. */
  public interface MessageListener {
    /** Receives message, which is either request itself or the response to it. */
    void acceptMessage(String receiverName, ByteBuffer request, ByteBuffer message);
  }

  private record Link(String source, String target) {}

  /** An unbounded first-in, first-out queue that drains at a fixed rate. */
  private static final class Bottleneck {
    private final double bytesPerMs;
    private double busyUntilMs;

    Bottleneck(long bytesPerSecond) {
      bytesPerMs = bytesPerSecond / 1_000.0;
    }

    /** Returns the time until the message has left the queue. */
    long enqueueMessage(long nowMs, int sizeBytes) {
      busyUntilMs = Math.max(busyUntilMs, (double) nowMs) + sizeBytes / bytesPerMs;
      return (long) busyUntilMs - nowMs;
    }
  }

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Map<String, Attachment> attachments = new HashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<Link> blockedRequestLinks = new HashSet<>();
  private final Map<Link, Long> latenciesMs = new HashMap<>();
  private final Map<Link, Bottleneck> bottlenecks = new HashMap<>();
  private final Map<String, Long> sentBytesByNode = new HashMap<>();
  private MessageListener listener = (_, _, _) -> {};
  private double faultProbability;
  private long messageCount;
  private long byteCount;

  SimulatedNetwork(Scheduler scheduler, SplittableRandom random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /** Sets whether messages from source to target, in that direction only, are silently lost. */
  public void setBlocked(String source, String target, boolean blocked) {
    if (blocked) {
      blockedLinks.add(new Link(source, target));
    } else {
      blockedLinks.remove(new Link(source, target));
    }
  }

  /** Sets whether requests from source to target are silently lost. Its responses still arrive. */
  public void setRequestsBlocked(String source, String target, boolean blocked) {
    if (blocked) {
      blockedRequestLinks.add(new Link(source, target));
    } else {
      blockedRequestLinks.remove(new Link(source, target));
    }
  }

  /** Blocks or unblocks both directions between each of leftNodes and each of rightNodes. */
  public void setPartitioned(
      Collection<String> leftNodes, Collection<String> rightNodes, boolean blocked) {
    for (String left : leftNodes) {
      for (String right : rightNodes) {
        setBlocked(left, right, blocked);
        setBlocked(right, left, blocked);
      }
    }
  }

  public void setListener(MessageListener listener) {
    this.listener = listener;
  }

  public void unblockAll() {
    blockedLinks.clear();
    blockedRequestLinks.clear();
  }

  /** Sets the one-way latency of both directions between two nodes. */
  public void setLatencyMs(String left, String right, long latencyMs) {
    latenciesMs.put(new Link(left, right), latencyMs);
    latenciesMs.put(new Link(right, left), latencyMs);
  }

  /** Adds to the latency from source to target only; a negative delayMs undoes an addition. */
  public void addLatencyMs(String source, String target, long delayMs) {
    latenciesMs.merge(new Link(source, target), delayMs, Long::sum);
  }

  /** Makes all messages from sources to targets share one queue that drains at bytesPerSecond. */
  public void setBandwidth(
      Collection<String> sources, Collection<String> targets, long bytesPerSecond) {
    Bottleneck bottleneck = new Bottleneck(bytesPerSecond);
    sources.forEach(
        source -> targets.forEach(target -> bottlenecks.put(new Link(source, target), bottleneck)));
  }

  public long getSentBytes(String nodeName) {
    return sentBytesByNode.getOrDefault(nodeName, 0L);
  }

  /** Sets the probability with which a message is dropped, and likewise delayed or repeated. */
  public void setFaultProbability(double faultProbability) {
    this.faultProbability = faultProbability;
  }

  public long getMessageCount() {
    return messageCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Routes nodeName to process, unless a machine was installed with a later topology version. */
  Network attachProcess(String nodeName, long installedVersion, SimulatedProcess process) {
    Attachment attachment = new Attachment(nodeName, installedVersion, process);
    attachments.merge(
        nodeName,
        attachment,
        (previous, next) -> previous.installedVersion > installedVersion ? previous : next);
    return attachment;
  }

  private void transmitMessage(
      Link link, List<ByteBuffer> buffers, Consumer<ByteBuffer> recipient) {
    ByteBuffer message =
        ByteBuffer.allocate(buffers.stream().mapToInt(ByteBuffer::remaining).sum());
    buffers.forEach(buffer -> message.put(buffer.duplicate()));
    messageCount++;
    byteCount += message.flip().remaining();
    sentBytesByNode.merge(link.source(), (long) message.remaining(), Long::sum);
    if (blockedLinks.contains(link) || drawFault()) {
      return;
    }
    Bottleneck bottleneck = bottlenecks.get(link);
    long queueDelayMs =
        bottleneck == null
            ? 0
            : bottleneck.enqueueMessage(scheduler.getTimeMs(), message.remaining());
    long delayMs = queueDelayMs + latenciesMs.getOrDefault(link, 0L) + random.nextInt(1, JITTER_MS);
    Runnable delivery = () -> recipient.accept(message.duplicate());
    scheduler.schedule(delayMs + (drawFault() ? random.nextInt(MAX_FAULT_DELAY_MS) : 0), delivery);
    if (drawFault()) {
      scheduler.schedule(delayMs + random.nextInt(MAX_FAULT_DELAY_MS), delivery);
    }
  }

  private boolean drawFault() {
    return faultProbability > 0 && random.nextDouble() < faultProbability;
  }

  /** The network as one process sees it. */
  private final class Attachment implements Network {
    private final String nodeName;
    private final long installedVersion;
    private final SimulatedProcess process;
    private @Nullable Receiver receiver;

    Attachment(String nodeName, long installedVersion, SimulatedProcess process) {
      this.nodeName = nodeName;
      this.installedVersion = installedVersion;
      this.process = process;
    }

    @Override
    public void setReceiver(Receiver receiver) {
      this.receiver = receiver;
    }

    @Override
    public CompletableFuture<ByteBuffer> send(
        String targetName, Lane lane, List<ByteBuffer> request, long timeoutMs) {
      CompletableFuture<ByteBuffer> result = new CompletableFuture<>();
      Timer timer =
          process.schedule(
              timeoutMs,
              () ->
                  result.completeExceptionally(
                      new TimeoutException("No response from node=" + targetName)));
      var _ = result.whenComplete((_, _) -> timer.cancel());
      if (process.isAlive() && !blockedRequestLinks.contains(new Link(nodeName, targetName))) {
        transmitMessage(
            new Link(nodeName, targetName),
            request,
            message -> deliverRequest(targetName, message, result));
      }
      return result;
    }

    private void deliverRequest(
        String targetName, ByteBuffer request, CompletableFuture<ByteBuffer> result) {
      Link returnLink = new Link(targetName, nodeName);
      Attachment target = attachments.get(targetName);
      if (target == null || !target.process.isAlive() || target.receiver == null) {
        transmitMessage(
            returnLink,
            List.of(),
            _ ->
                process.execute(
                    () ->
                        result.completeExceptionally(
                            new IOException("Connection refused by node=" + targetName))));
        return;
      }
      listener.acceptMessage(targetName, request, request);
      Receiver targetReceiver = target.receiver;
      Consumer<List<ByteBuffer>> responder =
          response -> {
            if (target.process.isAlive()) {
              transmitMessage(
                  returnLink,
                  response,
                  message -> {
                    listener.acceptMessage(nodeName, request, message);
                    process.execute(() -> result.complete(message));
                  });
            }
          };
      target.process.execute(
          () ->
              target.process.haltOnFailure(
                  targetReceiver.receive(nodeName, request).thenAccept(responder)));
    }
  }
}
