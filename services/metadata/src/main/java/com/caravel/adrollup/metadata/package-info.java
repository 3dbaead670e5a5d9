/**
 * The metadata log, which orders all changes of documents and of the topology.
 *
 * <p>The log's state is a {@link LogHead}: a short list of immutable {@link Segment}s, which hold
 * the documents. Each entry replaces the head, so the newest entry is also the snapshot, and a node
 * catches up by copying the segments that it lacks.
 *
 * <ul>
 *   <li>{@link DocumentStore} and {@link Ledger} are the blocking interface for requests.
 *   <li>{@link MetadataLog} reads through the quorum, and sends each {@link Change} to one voter.
 *   <li>That voter's {@link Proposer} batches changes into an entry, and runs a {@link PaxosRound}
 *       with the {@link Acceptor}s.
 *   <li>Every central node's {@link MetadataReplica} stores the newest head that it has learned.
 *   <li>{@link VoterMonitor}, {@link Compactor} and {@link DocumentImporter} submit the changes
 *       that maintain the log.
 * </ul>
 *
 * <p>journal/metadata-log.md has the safety argument.
 */
package com.caravel.adrollup.metadata;
