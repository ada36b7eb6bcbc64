package io.runflat.bench.compare;

import io.runflat.local.CommandException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The named scenarios of a comparison, as arguments of {@code bench run}. Times are whole seconds from the scenario's
 * start, and its length includes the recovery.
 */
public enum ScenarioPreset {
    HEALTHY(30),
    STALL(30, "--fault=stall,node=1,at=5s,for=2s,every=9s,count=3"),
    SHORT_STALLS(
            30,
            "--fault=stall,node=2,at=2s,for=100ms,every=1s,count=8,label=100 ms stalls",
            "--fault=stall,node=2,at=11s,for=500ms,every=2s,count=4,label=500 ms stalls",
            "--fault=stall,node=2,at=20s,for=1s,every=3s,count=3,label=1 s stalls"),
    READ_STALLS(
            25,
            "--fault=stall-all,node=3,at=2s,for=100ms,every=1s,count=5,label=100 ms stalls with reads",
            "--fault=stall-all,node=3,at=8s,for=2s,every=9s,count=2,label=2 s stalls with reads"),
    STALL_5S(40, "--fault=stall,node=1,at=2s,for=5s,label=5 s stall"),
    STALL_60S(130, "--fault=stall,node=2,at=2s,for=60s,label=60 s stall"),
    STALL_FOREVER(120, "--fault=stall-all,node=1,at=2s,for=118s,label=stall until the end"),
    THROTTLE(85, "--fault=throttle,node=3,at=2s,for=40s,rate=50%,label=throttle to a half"),
    THROTTLE_TENTH(65, "--fault=throttle,node=1,at=2s,for=25s,rate=10%,label=throttle to a tenth"),
    IO_ERROR(30, "--fault=io-error,node=2,at=2s,for=5s"),
    CONTROLLER_STALL(15, "--fault=stall,node=active-controller,at=2s,for=8s"),
    KILL(30, "--fault=kill,node=3,at=5s,for=3s"),
    STOP(25, "--fault=stop,node=1,at=2s,for=3s"),
    PAUSE(25, "--fault=pause,node=2,at=2s,for=3s"),
    TWO_STALLS(45, "--fault=stall,node=1+2,at=2s,for=5s"),
    ALL_SLOW(60, "--fault=throttle,node=brokers,at=2s,for=15s,rate=50%"),
    COLD_STALL(
            40, "--fault=cold-cache,node=1,at=2s", "--fault=stall-all,node=1,at=5s,for=8s,label=stall after eviction"),
    POWER_LOSS(30, "--fault=power-loss,node=all,at=5s,for=1s"),
    STALL_PEER_DOWN(
            55,
            "--fault=kill,node=3,at=2s,for=28s,label=peer down",
            "--fault=stall,node=2,at=5s,for=2s,label=stall 3 s after a crash",
            "--fault=stall,node=4,at=14s,for=2s,every=9s,count=2,label=stall with a peer down"),
    STALL_PEER_FAILED(
            40,
            "--fault=io-error,node=3,at=2s,for=13s,label=peer failed",
            "--fault=stall,node=2,at=5s,for=2s,label=stall 3 s after a disk failure"),
    STALL_REBUILD(
            90,
            "--backlog=8GiB",
            "--fault=wipe,node=3,at=2s,for=3s",
            "--fault=stall,node=2,at=10s,for=2s,label=stall 5 s after an empty start",
            "--fault=stall,node=1,at=19s,for=2s,every=9s,count=2,label=stall during a rebuild"),
    STALL_ROLLING_RESTART(
            80,
            "--fault=stop,node=2,at=2s,for=3s,label=restart",
            "--fault=stop,node=3,at=26s,for=3s,label=restart",
            "--fault=stop,node=4,at=50s,for=3s,label=restart",
            "--fault=stall,node=1,at=2s,for=2s,every=24s,count=3,label=stall at a graceful stop",
            "--fault=stall,node=1,at=10s,for=2s,every=24s,count=3,label=stall at the return"),
    SECOND_CRASH(
            55,
            "--fault=kill,node=3,at=2s,for=23s,label=first crash",
            "--fault=kill,node=4,at=12s,for=13s,label=second crash"),
    LONG_PAUSES(30, "--fault=long-pauses,node=1,at=2s,for=20s"),
    JITTER(35, "--fault=jitter,node=brokers,at=2s,for=30s"),
    RACK_KILL(
            80,
            "--fault=kill,node=rack-1,at=2s,for=40s,label=rack down",
            "--fault=kill,node=active-controller,at=2s,for=40s,label=controller down",
            "--fault=stall,node=2,at=15s,for=2s,every=9s,count=3,label=stall with a rack down"),
    RACK_PAUSE(80, "--fault=pause,node=rack-1,at=2s,for=40s,label=silent rack"),
    REPLAY(30, createReplay("1MiB")),
    REPLAY_64K(30, createReplay("64KiB")),
    REPLAY_4K(30, createReplay("4KiB"));

    /** The name of all scenarios in which one node is faulty for a limited time. */
    public static final String SINGLE_FAULTS = "single-faults";

    private static final Pattern START_TIME = Pattern.compile("at=(\\d+)s");

    private final int lengthSeconds;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> arguments;

    ScenarioPreset(int lengthSeconds, String... arguments) {
        this.lengthSeconds = lengthSeconds;
        this.arguments = List.of(arguments);
    }

    /** Parses names joined by {@code +}. */
    public static List<ScenarioPreset> parsePresets(String names) {
        List<ScenarioPreset> presets = Arrays.stream(names.split("\\+", -1))
                .flatMap(ScenarioPreset::expandName)
                .toList();
        if (presets.size() > 1 && presets.stream().anyMatch(preset -> preset.compareTo(REPLAY) >= 0)) {
            throw new CommandException("A replay scenario needs a run of its own, but is part of '" + names + "'");
        }
        return presets;
    }

    /** Returns the arguments of one run in which {@code presets} follow each other. */
    public static List<String> combineArguments(List<ScenarioPreset> presets) {
        List<String> combined = new ArrayList<>();
        int elapsedSeconds = 0;
        for (ScenarioPreset preset : presets) {
            int offsetSeconds = elapsedSeconds;
            preset.arguments.forEach(argument -> combined.add(START_TIME
                    .matcher(argument)
                    .replaceAll(match -> "at=" + (offsetSeconds + Integer.parseInt(match.group(1))) + "s")));
            elapsedSeconds += preset.lengthSeconds;
        }
        combined.add("--duration=" + elapsedSeconds + "s");
        return combined;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    private static Stream<ScenarioPreset> expandName(String name) {
        if (name.equals(SINGLE_FAULTS)) {
            return Arrays.stream(values()).filter(preset -> preset.compareTo(PAUSE) <= 0 && preset != STALL_FOREVER);
        }
        return Stream.of(Arrays.stream(values())
                .filter(preset -> preset.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new CommandException("Unknown scenario '" + name + "'; expected " + SINGLE_FAULTS
                        + " or one of "
                        + Arrays.stream(values()).map(ScenarioPreset::getName).toList())));
    }

    private static String[] createReplay(String fetchSize) {
        return new String[] {
            "--backlog=8GiB",
            "--fault=cold-cache,node=brokers,at=0",
            "--replay-at=10s",
            "--replay-fetch-size=" + fetchSize
        };
    }
}
