# `status` reported the healthy zones as down

**Found by** following the page on zones: with zone x cut off, `adrollup status` said that y and z were down or cut off.

**Cause.** The command shows what one central node reaches, and it had picked a node of zone x. An operator could have replaced the healthy machines.

**Fix.** If more central nodes answer only the command than that node reaches, the command takes the view of one of them.

**Test.** `ZonesIT` asks a node of the cut-off zone.
