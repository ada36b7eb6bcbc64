package io.runflat.integration;

import io.runflat.metadata.ClusterVersion;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** The same upgrades from the oldest release that supports a rolling one. */
@EnabledIfSystemProperty(named = OldestReleaseUpgradeIT.OLDEST_LAUNCHER_PROPERTY, matches = ".+")
class OldestReleaseUpgradeIT extends RollingUpgradeIT {
    static final String OLDEST_LAUNCHER_PROPERTY = "runflat.oldest.launcher";

    @Override
    int getPreviousClusterVersion() {
        return ClusterVersion.OLDEST_SUPPORTED;
    }

    @Override
    String getLauncherProperty() {
        return OLDEST_LAUNCHER_PROPERTY;
    }
}
