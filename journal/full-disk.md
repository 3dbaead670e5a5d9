# A central node on a full disk

## Problem

Only segment writes were retried. A failed dictionary append or manifest write stopped the node. It then could not start, because
a start writes each old dictionary generation to a temporary file. A node that survived stayed ready, so `--safe-to-stop` allowed
emptying one of its peers.

## Decisions

These were reasoned, not built both ways.

- **The manifest write is repeated until it succeeds.** The node used to halt because the manifest's state is unknown after a
  failure. That does not matter while the files of both versions stay and nothing is published. Failing the commit instead would
  need an undo in each caller, which must not delete files that the new manifest may already name.
- **A failed dictionary append fails the flush,** which deletes its segments and starts again. The next append truncates the file to the
  length in the manifest.
- **A start keeps a generation in memory if it cannot write it out.** That memory is outside the direct memory limit, which three
  generations would exhaust. A flush does not do this, because memory would then grow for as long as the disk is full. The real fix is
  a dictionary file that can be mapped as it is.
- **A replica that cannot write still answers.** Its watermarks are true. It only stops being ready.

`FullDiskTest` returns space in steps of 300 bytes, so that each write of a flush fails in turn.
