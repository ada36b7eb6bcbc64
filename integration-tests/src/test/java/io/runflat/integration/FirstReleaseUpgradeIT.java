package io.runflat.integration;

import io.runflat.metadata.ClusterVersion;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Upgrades a cluster of 0.1.0 directly. */
@EnabledIfSystemProperty(named = FirstReleaseUpgradeIT.FIRST_LAUNCHER_PROPERTY, matches = ".+")
class FirstReleaseUpgradeIT extends RollingUpgradeIT {
    static final String FIRST_LAUNCHER_PROPERTY = "runflat.first.launcher";

    @Override
    String getLauncherProperty() {
        return FIRST_LAUNCHER_PROPERTY;
    }

    @Override
    int getPreviousClusterVersion() {
        return ClusterVersion.INITIAL;
    }
}
