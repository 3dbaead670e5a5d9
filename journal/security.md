# Authentication of nodes, topologies and clients

## Problem

Six sites hold credentials, and each must work for a day without the central site. One site's credentials
must not read reports, release a log or take over the cluster. These decisions rest on reasoning and
tests; only the figures given here were measured.

## Between nodes

| Option | Verdict |
|---|---|
| One shared secret | Any site could act as a central node. |
| TLS off loopback, and a signed challenge on loopback | A handshake of our own design, and local tests would not exercise production's path. |
| Mutual TLS everywhere | Chosen. Handshakes are part of the 0.3 s that a site node's network thread uses until it is ready ([node-startup.md](node-startup.md)). The cost of encryption under load was not measured by itself. |

## Topologies

A node fetches a newer topology from whichever peer reveals it, and the topology holds the token keys.
As first designed, a site could therefore have made every node trust a key of its own. Accepting
topologies only from central nodes fails, because a mirror must learn of a new group from a site's
inventory, and a cut-off site's nodes must pass a revocation among themselves. So the operator signs each
version. The price is that no node can change the topology by itself: a command drives every step.

## Tokens

An HMAC key would let every node create tokens, and asking the central site fails during a cut. Tokens
are ES256 JWTs, and their keys and revocations travel in the topology. Verification is cached by token
and topology version, so a revocation needs no invalidation logic. Rotation has two steps: if the new key
signed at once, a cut-off site would refuse the operator's own token when it is needed most. An identity
provider's keys are a setting, not a URL, so that no request depends on another service.

The `monitor` scope exists so that Prometheus holds no `admin` token. The store's status lists recent
conflicts with their event bodies; `/v1/status` removes them.

A site node sees every token that is sent to it. `site`, `status` and `correct` sent it one that could read
reports. Binding tokens to one node by audience would not help an operator who has only a token, and no
key. So the two site operations have the scope `site`, which `admin` does not imply, and the commands
check a token's claims before they send it to a site node.

## Fuzzing

The targets for batches, log records, manifests and shard results repair the checksum of each input,
because nearly every mutation would otherwise stop there. Seeded mutations found one fault: the decoder of
shard results trusted its counts, so a valid checksum could make it read past the end or allocate any size.

Jazzer then ran for 25 s each on `batch` (1,488,069 inputs), `events` (124,875), `log-record` (297,812)
and `partial-result` (31,557), and found nothing. `manifest`, `message` and `query` exceeded the limit for
one input while their classes were still loading on an overloaded machine, so the seeds now run before
that limit applies.

`bin/fuzz 30` then ran all eight, and found nothing: `batch` 238,363 inputs, `events` 4,994, `log-record`
693,607, `manifest` 548,861, `message` 48,958, `partial-result` 1,153,768, `query` 325,626 and `segment`
214,832. The machine was busy, and the counts of `events` and `message` are too low to show much.

All eight then ran for 5 minutes each, with a core each on a 32-core machine, and found nothing: `batch` 22.7 million
inputs, `events` 2.2, `log-record` 15.7, `manifest` 18.3, `message` 23.2, `partial-result` 36.0, `query` 29.9 and `segment` 7.5.

## Installation

`deploy/install-cluster` ran against OpenSSH and sudo on loopback, in a private mount namespace. With
sudo's umask at 077, as on hardened hosts, the release was unreadable for the user `adrollup`, and the
script still reported success. It now sets the umask, and runs the program as that user before it starts a
node. Six nodes then became ready over TLS, and the script could be repeated.

The script then ran in a Debian 12 guest under QEMU's software emulation, with systemd 252 as process 1. Six units became
ready, saved 2,000 events and wrote a backup to a directory. A node had the unit's user, umask and file limit, no new
privileges, a private `/tmp`, and read-only `/etc` and `/usr`. `systemctl stop` ended in `Result=success`. Emulation was too
slow to reach the checks of a restart after SIGKILL and of a restore. The `systemd-run` options in the restore procedure were
checked with a shell in place of `adrollup`.
