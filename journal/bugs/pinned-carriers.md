# A restarted node hung with every carrier pinned

One of about 25 restarts of a central node under load, with two cores, logged its start and then answered nothing, without using any CPU time.

Its first requests were loading classes. A virtual thread that does so cannot leave its carrier, and every carrier waited for the monitor of a jar file. The event loop held that, and waited for the
`Cleaner`'s list. No listed thread held this one, so its next owner must have been an unmounted virtual thread, which could get no carrier.

More carriers, or classes loaded ahead, only make that rarer. `CarrierWatchdog` starts a virtual thread every second, and adds a carrier for each second in which it has not run.
`CarrierWatchdogTest` pins all carriers in a class initializer. The original interleaving was not reproduced.
