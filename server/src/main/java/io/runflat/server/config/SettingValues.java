package io.runflat.server.config;

import io.runflat.kafka.config.ConfigVariables;
import io.runflat.kafka.config.KafkaServerConfig.BrokerSetting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The entries of one properties file, each valid on its own, and the defaults of the other settings. */
final class SettingValues {
    /** Kafka also takes the mechanism's name before a SASL setting. */
    private static final Pattern OVERRIDE_KEY = Pattern.compile(Pattern.quote(SecuritySettings.LISTENER_PREFIX)
            + "([\\w-]+)\\.(?:oauthbearer\\.(?=sasl\\.oauthbearer\\.))?(.+)");

    /** A variable with quotes around it or a comment after it, which would become part of a secret. */
    private static final Pattern QUOTED_VARIABLE = Pattern.compile("[\"'\\p{Pi}]\\$\\{.*|.*}\\s+#.*");

    private final Map<String, String> explicitValues = new HashMap<>();
    private final Map<String, String> derivedDefaults = new HashMap<>();

    /** By listener name and then by setting name. */
    private final SortedMap<String, Map<String, String>> listenerOverrides = new TreeMap<>();

    /** What the file has for each value with a variable, by key. Errors show this instead of the value. */
    private final Map<String, String> unresolvedValues = new HashMap<>();

    private final ConfigVariables variables;

    private SettingValues(Map<String, String> entries) {
        String providerNames = entries.getOrDefault(ConfigVariables.PROVIDERS_KEY, "");
        if (!providerNames.isEmpty()) {
            Settings.CONFIG_PROVIDERS.parseValue(providerNames);
        }
        try {
            variables = new ConfigVariables(entries);
        } catch (IllegalArgumentException e) {
            throw new ConfigException(Setting.escapeInvisible(String.valueOf(e.getMessage())), e);
        }
    }

    /** @throws ConfigException that lists every unknown, invalid and missing setting */
    static SettingValues validateEntries(Map<String, String> entries, Consumer<String> warningHandler) {
        SettingValues values = new SettingValues(entries);
        List<String> problems = new ArrayList<>();
        String position = "at the start of the file";
        boolean followsSecret = false;
        boolean hasPemLines = entries.keySet().stream().anyMatch(MisplacedSecrets::isPemLine);
        for (Map.Entry<String, String> entry : entries.entrySet()) {
            String key = entry.getKey();
            if (ConfigVariables.isProviderKey(key)) {
                continue;
            }
            Matcher override = OVERRIDE_KEY.matcher(key);
            String name = override.matches() ? override.group(2) : key;
            boolean isKnown = Settings.findSetting(name) != null || UnknownSettings.isKafkaSetting(key);
            if (!isKnown && (followsSecret || hasPemLines)) {
                problems.add(UnknownSettings.createRedactedError(name, position).getMessage());
                followsSecret = true;
                continue;
            }
            position = isKnown ? "after " + Setting.escapeInvisible(key) : position;
            followsSecret = MisplacedSecrets.startsSecret(key, entry.getValue());
            try {
                values.addEntry(key, entry.getValue(), warningHandler);
            } catch (ConfigException e) {
                problems.add(e.getMessage());
            }
        }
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

    /** Ignores all entries but those of {@code settings}. */
    static SettingValues selectEntries(Map<String, String> entries, List<Setting<?>> settings) {
        SettingValues values = new SettingValues(entries);
        for (Setting<?> setting : settings) {
            String text = entries.get(setting.name());
            if (text != null) {
                values.addEntry(setting.name(), text, _ -> {});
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

    Set<String> getOverriddenListenerNames() {
        return listenerOverrides.keySet();
    }

    Optional<String> findOverrideText(String listenerName, String name) {
        return Optional.ofNullable(
                listenerOverrides.getOrDefault(listenerName, Map.of()).get(name));
    }

    /** Returns the listener's override, or else the explicit value for all listeners. */
    Optional<String> findListenerText(String listenerName, String name) {
        return findOverrideText(listenerName, name).or(() -> findExplicitText(name));
    }

    <T> T getListenerValue(String listenerName, Setting<T> setting) {
        return findOverrideText(listenerName, setting.name())
                .map(setting::parseValue)
                .orElseGet(() -> getValue(setting));
    }

    /** Like {@link #getListenerValue}, for a setting without a default that {@code reason} makes necessary. */
    <T> T requireListenerValue(String listenerName, Setting<T> setting, String reason) {
        return findListenerText(listenerName, setting.name())
                .filter(text -> !text.isEmpty())
                .map(setting::parseValue)
                .orElseThrow(() -> new ConfigException(
                        "Missing " + setting.name() + " for listener " + listenerName + ": " + reason));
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
                        .map(text ->
                                "Invalid " + setting.name() + "=" + unresolvedValues.getOrDefault(setting.name(), text))
                        .orElse("Missing " + setting.name())
                + ": " + problem);
    }

    SortedMap<String, BrokerSetting> describeBrokerSettings() {
        SortedMap<String, BrokerSetting> descriptions = new TreeMap<>();
        for (Setting<?> setting : Settings.getAllSettings()) {
            if (setting.role() != Role.CONTROLLER) {
                boolean isDefault = !explicitValues.containsKey(setting.name());
                findText(setting)
                        .ifPresent(text -> descriptions.put(
                                setting.name(), new BrokerSetting(setting.isSecret() ? null : text, isDefault)));
            }
        }
        listenerOverrides.forEach((listenerName, overrides) -> overrides.forEach((name, text) -> descriptions.put(
                SecuritySettings.LISTENER_PREFIX + listenerName.toLowerCase(Locale.ROOT) + "." + name,
                new BrokerSetting(
                        Objects.requireNonNull(Settings.findSetting(name)).isSecret() ? null : text, false))));
        return descriptions;
    }

    private Optional<String> findText(Setting<?> setting) {
        return findExplicitText(setting.name())
                .or(() -> Optional.ofNullable(derivedDefaults.getOrDefault(setting.name(), setting.defaultValue())));
    }

    private void addEntry(String key, String text, Consumer<String> warningHandler) {
        Matcher override = OVERRIDE_KEY.matcher(key);
        String name = override.matches() ? override.group(2) : key;
        Setting<?> setting = Settings.findSetting(name);
        if (setting == null || (override.matches() && !SecuritySettings.isPerListener(setting))) {
            // Kafka has many overrides that mean nothing here, but a misspelled TLS or OAuth override must not be
            // ignored.
            UnknownSettings.checkKey(
                    setting == null && (name.startsWith("ssl.") || name.startsWith(SecuritySettings.OAUTH_PREFIX))
                            ? name
                            : key,
                    warningHandler);
            return;
        }
        if (!setting.isSecret() && MisplacedSecrets.containsSecret(text)) {
            throw new ConfigException("Invalid " + key + ": its value contains a private key or a secret setting;"
                    + " a backslash at the end of a line joins it with the next");
        }
        Map<String, String> target = override.matches()
                ? listenerOverrides.computeIfAbsent(override.group(1).toUpperCase(Locale.ROOT), _ -> new HashMap<>())
                : explicitValues;
        boolean mayBeEmpty = !setting.isRequired() && setting.defaultValue() == null;
        if (text.isEmpty()
                && (setting.equals(SecuritySettings.ENDPOINT_IDENTIFICATION) || (mayBeEmpty && override.matches()))) {
            // These empty values mean "off", not "default".
            target.put(name, text);
        } else if (!text.isEmpty() || !mayBeEmpty) {
            target.put(name, resolveValue(setting.createOverride(key), text));
        }
    }

    /** Returns the valid value that {@code text} stands for. */
    private String resolveValue(Setting<?> setting, String text) {
        String value;
        try {
            value = variables.resolveVariables(text);
        } catch (IllegalArgumentException e) {
            throw new ConfigException(
                    "Invalid " + setting.name() + ": " + Setting.escapeInvisible(String.valueOf(e.getMessage())), e);
        }
        if (value.equals(text)) {
            setting.parseValue(text);
            return text;
        }
        if (!setting.isSecret()) {
            // The variable may name a secret by mistake, and a parser's error quotes its input.
            String problem = "Invalid " + setting.name() + "=" + Setting.escapeInvisible(text) + ": ";
            if (MisplacedSecrets.containsSecret(value)) {
                throw new ConfigException(problem + "the substituted value contains a private key or a secret setting");
            }
            try {
                setting.parseValue(value);
            } catch (ConfigException _) {
                throw new ConfigException(problem + "the substituted value is not shown; expected "
                        + setting.format().description() + ", without quotes, comments or invisible characters");
            }
            unresolvedValues.put(setting.name(), text);
        } else if (QUOTED_VARIABLE.matcher(text).matches()) {
            throw new ConfigException(
                    "Invalid " + setting.name() + ": a variable takes no quotes, and a comment needs its own line");
        }
        return value;
    }
}
