package io.runflat.metadata;

import java.util.Arrays;

/** The broker settings that one group can override. Clients of the consumer group protocol cannot set them. */
public enum GroupSetting {
    SESSION_TIMEOUT_MS("consumer.session.timeout.ms", 1_000),
    HEARTBEAT_INTERVAL_MS("consumer.heartbeat.interval.ms", 100);

    private static final int MAX_VALUE_MS = 3_600_000;

    private final String settingName;
    private final int minValueMs;

    GroupSetting(String settingName, int minValueMs) {
        this.settingName = settingName;
        this.minValueMs = minValueMs;
    }

    /** @throws IllegalArgumentException with a message for the user */
    public static GroupSetting getByName(String settingName) {
        return Arrays.stream(values())
                .filter(setting -> setting.settingName.equals(settingName))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("Unknown group setting " + settingName
                        + "; expected one of "
                        + Arrays.stream(values()).map(GroupSetting::getName).toList()));
    }

    public String getName() {
        return settingName;
    }

    public String getBrokerSettingName() {
        return "group." + settingName;
    }

    /** @throws IllegalArgumentException with a message for the user */
    public int parseValue(String value) {
        return Integer.parseInt(
                SettingValidator.requireRange(minValueMs, MAX_VALUE_MS).parseValue(settingName, value.strip()));
    }
}
