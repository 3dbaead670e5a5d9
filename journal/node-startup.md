# Start-up and idle cost of a node

## Problem

The default local cluster is 22 JVMs. On two cores it must be ready within 60 s and idle below a quarter
of a core, which allows about 5 CPU seconds per start and 11 ms per second for each JVM. The first
version took 8.2 s for a site node and 9 s for a central node on a busy 2-core machine, and each site
node idled at about 30 ms per second.

## Where the time went

CPU milliseconds by thread of one site node until it was ready, on that busy machine, one run each:

| Options | Total | Main thread | C1 | C2 |
|---|---|---|---|---|
| Defaults, from jars | 6,475 | 2,338 | 1,135 | 2,123 |
| Ahead-of-time (AOT) cache | 3,590 | 1,169 | 826 | 1,279 |
| Cache, and C2 kept from the elliptic-curve classes | 3,897 | 1,269 | 866 | 1,440 |
| The same, without replaying the cache's profiles | 3,536 | 1,355 | 815 | 1,005 |
| The same, with C2's thresholds ten times higher | 2,905 | 1,429 | 831 | 181 |
| Cache, and C1 only | 2,522 | 1,214 | 909 | 0 |

The guess that TLS arithmetic kept C2 busy was wrong: it was compiling zip, string and manifest code that
never runs again. Sampling the main thread found 280 ms in reading the annotations of every command, and
90 ms in which Jetty starts the platform MBean server to learn the size of a reference. `node` now parses
only its own options, and a system property answers Jetty.

Two surprises came with the cache. The JVM ignores it when the Vector API's incubator module is added, so
central nodes do without it. And a cache whose training run issued certificates made every start verify
BouncyCastle's signed jars, so the training cluster is now initialized by a separate process. That
removed about 100 ms of C2 time, which is within the noise of the total.

## Result

`taskset -c 0,1 bin/adrollup local up --detach` on an otherwise idle 32-core EPYC machine. The variants ran
side by side on separate pairs of cores; the ranges are of three runs.

| Variant | Ready after | CPU, all JVMs | Site node | Central node |
|---|---|---|---|---|
| **Chosen:** cache, delayed C2 | 34 to 35 s | 61 to 63 s | 2.4 to 2.6 s | 5.1 to 5.5 s |
| Without the cache | 46 to 47 s | 86 to 87 s | 3.7 to 3.9 s | 5.2 to 5.4 s |
| With C2's default thresholds | 40 to 42 s | 75 to 78 s | 3.1 to 3.3 s | 6.0 to 6.4 s |
| Site nodes with C1 only | 27 to 30 s | 47 to 55 s | 1.8 to 2.1 s | 4.6 to 5.5 s |

C1 only starts fastest, but would leave the parser unoptimized for good; that cost was not measured.
Set `ADROLLUP_SITE_JAVA_OPTS=-XX:TieredStopAtLevel=1` where throughput does not matter. The cluster's
resident memory is 2.9 GB. Recording the cache costs about 20 CPU seconds once per build.

## Idle cost

An idle node runs too little code for the JIT to compile it, so one end of a request costs about 2 ms.
C1 only did not change that. The remedy is fewer requests: mirrors and log peers poll an unchanged group
less often. Cores in use by the whole cluster, in successive 12 s windows after it is ready:

| | 0 to 12 s | 12 to 24 s | 24 to 36 s |
|---|---|---|---|
| Mirrors back off | 0.60 to 0.64 | 0.37 to 0.40 | 0.34 to 0.41 |
| Log peers back off too | 0.39 to 0.46 | 0.21 to 0.25 | 0.21 to 0.25 |

The target is met only just, and not in the first window.

## The cache on another CPU

A cache recorded on a CPU with AVX-512 was run under `qemu-x86_64 -cpu Nehalem`, which has no AVX, with `-XX:AOTMode=on`.
`token create` succeeded with 9,294 classes from the cache, and the JVM logged "AOT Code Cache is empty". This is a manual check.
