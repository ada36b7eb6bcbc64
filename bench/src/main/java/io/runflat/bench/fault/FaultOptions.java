package io.runflat.bench.fault;

import io.runflat.workload.load.TimeWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that define the faults of a run on a local cluster. */
public final class FaultOptions {
    @Option(
            names = "--fault",
            paramLabel = "FAULT",
            converter = TimeWindow.Converter.class,
            description = {
                "KIND,node=NODES,at=TIME[,for=TIME][,every=TIME][,count=N][,rate=SIZE|N%%][,label=TEXT]",
                "KIND: kill, stop, pause, slow-cpu, short-pauses, long-pauses, jitter, wipe, old-disk, stall, stall-all, throttle, io-error, full,"
                        + " power-loss, cold-cache, corrupt-wal, corrupt-checkpoint, corrupt-segments.",
                "NODES: IDs joined by + (brokers from 1, controllers from 1001), rack-N, brokers, controllers, active-controller or all."
            })
    List<TimeWindow> scriptedFaults = new ArrayList<>();

    @Option(names = "--random-faults", paramLabel = "SEED", description = "Apply random faults, one at a time.")
    Optional<Long> randomSeed = Optional.empty();

    @Option(
            names = "--fault-kinds",
            paramLabel = "KIND",
            split = ",",
            description =
                    "The kinds to draw from (default: all that the disks support, except repeated pauses and corrupt-*).")
    List<String> randomKinds = new ArrayList<>();

    public boolean hasFaults() {
        return !scriptedFaults.isEmpty() || randomSeed.isPresent();
    }
}
