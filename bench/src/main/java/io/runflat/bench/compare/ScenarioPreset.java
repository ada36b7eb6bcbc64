package io.runflat.bench.compare;

import io.runflat.bench.BenchException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The named scenarios of a comparison, as arguments of {@code bench run}. */
public enum ScenarioPreset {
    HEALTHY(),
    STALL("--fault=stall,node=1,at=5s,for=2s,every=9s"),
    THROTTLE("--fault=throttle,node=1,at=5s,for=15s"),
    KILL("--fault=kill,node=1,at=5s,for=5s"),
    STOP("--fault=stop,node=1,at=5s,for=5s"),
    PAUSE("--fault=pause,node=1,at=5s,for=3s"),
    POWER_LOSS("--fault=power-loss,node=all,at=5s,for=1s"),
    REPLAY("--backlog=8GiB", "--fault=cold-cache,node=brokers,at=0", "--replay-at=5s");

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> arguments;

    ScenarioPreset(String... arguments) {
        this.arguments = List.of(arguments);
    }

    public static ScenarioPreset parsePreset(String name) {
        return Arrays.stream(values())
                .filter(preset -> preset.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new BenchException("Unknown scenario '" + name + "'; expected one of "
                        + Arrays.stream(values()).map(ScenarioPreset::getName).toList()));
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public List<String> getArguments() {
        return arguments;
    }
}
