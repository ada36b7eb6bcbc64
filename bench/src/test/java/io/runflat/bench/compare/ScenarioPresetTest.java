package io.runflat.bench.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.bench.fault.FaultScenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScenarioPresetTest {
    @ParameterizedTest
    @EnumSource
    void hasValidArguments(ScenarioPreset preset) {
        List<String> arguments = ScenarioPreset.combineArguments(ScenarioPreset.parsePresets(preset.getName()));
        assertThat(FaultScenario.parseArguments(arguments.toArray(String[]::new))
                        .getLoad()
                        .getDuration())
                .isGreaterThan(Duration.ofSeconds(10));
    }

    @Test
    void startsEachScenarioAfterThePreviousOne() {
        assertThat(ScenarioPreset.combineArguments(ScenarioPreset.parsePresets("healthy+kill+stop")))
                .containsExactly(
                        "--fault=kill,node=3,at=35s,for=3s", "--fault=stop,node=1,at=62s,for=3s", "--duration=85s");
    }

    @Test
    void rejectsToCombineAReplay() {
        assertThatThrownBy(() -> ScenarioPreset.parsePresets("kill+replay")).hasMessageContaining("a run of its own");
    }
}
