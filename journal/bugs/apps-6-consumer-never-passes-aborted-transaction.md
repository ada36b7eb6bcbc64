# Java 3.9 never passed an aborted transaction while other partitions had a backlog

A second tester (a model) found this on real processes, with aborted transactions of 5 and 20 MB.
It has the cause, fix and tests of [the first report](public-1-aborted-run-stops-partition.md).
