package io.runflat.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.local.CommandException;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.workload.load.TimeWindow;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --rate=0                                 | --rate must be between 1 and
            --record-size=8                          | --record-size must be between 28 and
            --duration=10                            | not a number followed by one of [ms, s, m, h]
            --duration=1.5s                          | must be whole seconds
            --shards=2 --shard=2                     | --shard must be between 0 and 1
            --producer-property=acks=0               | acks=0 is not supported
            --client-property=enable.idempotence=no  | enable.idempotence cannot be overridden
            --replay-at=30s                          | but --duration is 30 s
            --window=stall,node=all,at=1s            | --window needs broker IDs
            --churn-topics=-1                        | --churn-topics must be between 0 and 100
            --replica-assignment=1:2,3:x             | needs broker IDs joined by ':', but got '3:x'
            --replica-assignment=1 --replication-factor=1 | excludes --replication-factor
            --delete-topic --history=run.history     | --delete-topic excludes --history
            --fault=crash,node=1                     | Unknown fault 'crash'
            --fault=kill                             | needs node=
            --fault=kill,node=9                      | There is no node 9
            --fault=kill,node=1,when=1s              | 'when=1s' must be one of
            --fault=stall,node=1,for=2s,every=1s     | every= must be longer than for=
            --fault=power-loss,node=all              | need --loop-disks
            --random-faults=1 --fault=kill,node=1    | --random-faults excludes --fault
            --random-faults=1 --replication-factor=2 | needs at least 3 replicas
            """)
    void rejectsInvalidArgumentsBeforeAnyNodeStarts(String arguments, String expectedMessage, @TempDir Path directory) {
        LocalCluster cluster = LocalCluster.openCluster(new ClusterOptions(directory));
        assertThatThrownBy(() -> {
                    FaultScenario scenario = FaultScenario.parseArguments(arguments.split(" ", -1));
                    new LocalClusterControl(cluster, new InjectedDiskFaults(cluster), scenario.load, scenario.faults);
                })
                .isInstanceOf(CommandException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void repeatsAWindowUntilTheRunEnds() {
        TimeWindow window = TimeWindow.parseWindow("throttle,node=1+2,at=1s,for=500ms,every=2s,rate=1.5MiB");
        assertThat(window.listStarts(Duration.ofSeconds(5)))
                .containsExactly(Duration.ofSeconds(1), Duration.ofSeconds(3));
        assertThat(window.length()).isEqualTo(Duration.ofMillis(500));
        assertThat(window.bytesPerSecond()).isEqualTo(1536 * 1024);
        assertThat(window.getLabel()).isEqualTo("throttle node 1+2");
    }

    @Test
    void drawsReproducibleFaultsThatAffectOneNodeExceptPowerLoss() {
        List<Fault> faults = drawFaults(1);
        assertThat(faults).isEqualTo(drawFaults(1)).isNotEqualTo(drawFaults(2));
        assertThat(faults).extracting(Fault::kind).contains(FaultKind.values());
        assertThat(faults)
                .filteredOn(fault -> fault.nodeIds().size() > 1)
                .extracting(Fault::kind)
                .containsOnly(FaultKind.POWER_LOSS);
    }

    private static List<Fault> drawFaults(long seed) {
        RandomFaults faults =
                new RandomFaults(seed, List.of(FaultKind.values()), List.of(1, 2, 3), List.of(1001, 1002, 1003), 1);
        return Stream.generate(faults::drawFault).limit(500).toList();
    }
}
