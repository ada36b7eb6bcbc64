package io.runflat.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class CpuPlanTest {
    @Test
    void givesEachRoleItsOwnCpus() {
        CpuPlan plan = new CpuPlan(CpuPlan.parseCpuList("0-2,8,10-12"), 2, 2, 1);
        assertThat(plan.getBrokerCpus(0)).isEqualTo("0,1");
        assertThat(plan.getBrokerCpus(1)).isEqualTo("2,8");
        assertThat(plan.getControllerCpus()).isEqualTo("10");
        assertThat(plan.getGeneratorCpus()).isEqualTo("11,12");
    }

    @Test
    void rejectsAListThatLeavesNoCpuForTheGenerator() {
        assertThatThrownBy(() -> new CpuPlan(CpuPlan.parseCpuList("0-8"), 3, 2, 3))
                .hasMessageContaining("need at least 10");
    }
}
