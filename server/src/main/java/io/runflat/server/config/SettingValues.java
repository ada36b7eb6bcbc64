package io.runflat.server.config;

import io.runflat.kafka.KafkaServerConfig.BrokerSetting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The entries of one properties file, each valid on its own, and the defaults of the other settings. */
final class SettingValues {
    private final Map<String, String> explicitValues = new HashMap<>();
    private final Map<String, String> derivedDefaults = new HashMap<>();

    private SettingValues() {}

    /** @throws ConfigException that lists every unknown, invalid and missing setting */
    static SettingValues validateEntries(Map<String, String> entries, Consumer<String> warningHandler) {
        SettingValues values = new SettingValues();
        List<String> problems = new ArrayList<>();
        entries.forEach((key, text) -> {
            try {
                values.addEntry(key, text, warningHandler);
            } catch (ConfigException e) {
                problems.add(e.getMessage());
            }
        });
        for (Setting<?> setting : Settings.getAllSettings()) {
            if (setting.isRequired() && !entries.containsKey(setting.name())) {
                problems.add("Missing " + setting.name() + ": expected "
                        + setting.format().description());
            }
        }
        ConfigException.throwIfAny(problems.stream().distinct().toList());
        Role role = values.getValue(Settings.PROCESS_ROLES);
        for (Setting<?> setting : Settings.getAllSettings()) {
            if (setting.role() != null && setting.role() != role && entries.containsKey(setting.name())) {
                warningHandler.accept(
                        setting.name() + " is a " + setting.role() + " setting, and is ignored on a " + role);
            }
        }
        return values;
    }

    /** Returns the value of a setting that is required or has a default. */
    <T> T getValue(Setting<T> setting) {
        return findValue(setting).orElseThrow();
    }

    <T> Optional<T> findValue(Setting<T> setting) {
        return findText(setting).map(setting::parseValue);
    }

    Optional<String> findExplicitText(String name) {
        return Optional.ofNullable(explicitValues.get(name));
    }

    /** Sets a value that the file gave in another unit. */
    void setIfAbsent(String name, long value) {
        explicitValues.putIfAbsent(name, Long.toString(value));
    }

    /** Sets a default that depends on the machine or on other settings. */
    void deriveDefault(Setting<?> setting, Object value) {
        derivedDefaults.put(setting.name(), value.toString());
    }

    /** Returns a problem with the value of {@code setting} that involves other settings. */
    ConfigException createConflict(Setting<?> setting, String problem) {
        return new ConfigException(findExplicitText(setting.name())
                        .map(text -> "Invalid " + setting.name() + "=" + text)
                        .orElse("Missing " + setting.name())
                + ": " + problem);
    }

    SortedMap<String, BrokerSetting> describeBrokerSettings() {
        SortedMap<String, BrokerSetting> descriptions = new TreeMap<>();
        for (Setting<?> setting : Settings.getAllSettings()) {
            if (setting.role() != Role.CONTROLLER) {
                boolean isDefault = !explicitValues.containsKey(setting.name());
                findText(setting)
                        .ifPresent(text -> descriptions.put(setting.name(), new BrokerSetting(text, isDefault)));
            }
        }
        return descriptions;
    }

    private Optional<String> findText(Setting<?> setting) {
        return findExplicitText(setting.name())
                .or(() -> Optional.ofNullable(derivedDefaults.getOrDefault(setting.name(), setting.defaultValue())));
    }

    private void addEntry(String key, String text, Consumer<String> warningHandler) {
        Setting<?> setting = Settings.findSetting(key);
        if (setting == null) {
            UnknownSettings.checkKey(key, warningHandler);
            return;
        }
        boolean mayBeEmpty = !setting.isRequired() && setting.defaultValue() == null;
        if (!text.isEmpty() || !mayBeEmpty) {
            setting.parseValue(text);
            explicitValues.put(key, text);
        }
    }
}
