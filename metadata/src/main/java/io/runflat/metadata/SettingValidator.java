package io.runflat.metadata;

import io.runflat.common.AddressLimits;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The valid values of a topic or broker setting. {@code parser} returns the canonical form of a value. */
record SettingValidator(String validValues, UnaryOperator<String> parser) {
    String parseValue(String settingName, String value) {
        try {
            return parser.apply(value);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("Invalid " + settingName + "=" + value + ": " + e.getMessage(), e);
        }
    }

    static SettingValidator requirePolicies() {
        String validValues = "delete, compact or compact,delete";
        return new SettingValidator(validValues, value -> {
            List<String> policies = Arrays.stream(value.split(",", -1))
                    .map(String::strip)
                    .distinct()
                    .toList();
            if (!List.of("delete", "compact").containsAll(policies)) {
                throw new IllegalArgumentException("expected " + validValues);
            }
            return String.join(",", policies);
        });
    }

    static SettingValidator requireFraction() {
        String validValues = "a number from 0 to 1";
        return new SettingValidator(validValues, value -> {
            double number;
            try {
                number = Double.parseDouble(value);
            } catch (NumberFormatException e) {
                throw new IllegalArgumentException("expected " + validValues, e);
            }
            if (!(number >= 0 && number <= 1)) {
                throw new IllegalArgumentException("expected " + validValues);
            }
            return Double.toString(number);
        });
    }

    static SettingValidator requireReplicaList() {
        String validValues = "* or a comma-separated list of PARTITION:BROKER";
        Pattern replicaPattern = Pattern.compile("(0|[1-9]\\d{0,9}):(0|[1-9]\\d{0,9})");
        return new SettingValidator(validValues, value -> {
            List<String> items = Arrays.stream(value.split(","))
                    .map(String::strip)
                    .filter(item -> !item.isEmpty())
                    .toList();
            if (!items.equals(List.of("*")) && !items.stream().allMatch(replicaPattern.asMatchPredicate())) {
                throw new IllegalArgumentException("expected " + validValues);
            }
            return String.join(",", items);
        });
    }

    static SettingValidator requireChoice(String reason, String... choices) {
        String validValues = String.join(" or ", choices);
        return new SettingValidator(validValues, value -> {
            if (!List.of(choices).contains(value)) {
                throw new IllegalArgumentException(reason + "; expected " + validValues);
            }
            return value;
        });
    }

    static SettingValidator requireRange(long minimum, long maximum) {
        String validValues = "an integer from " + minimum + " to " + maximum;
        return new SettingValidator(validValues, value -> {
            long number;
            try {
                number = Long.parseLong(value);
            } catch (NumberFormatException e) {
                throw new IllegalArgumentException("expected " + validValues, e);
            }
            if (number < minimum || number > maximum) {
                throw new IllegalArgumentException("expected " + validValues);
            }
            return Long.toString(number);
        });
    }

    static SettingValidator requireAddressLimits() {
        return new SettingValidator(AddressLimits.FORMAT, value -> {
            var _ = AddressLimits.parseLimits(value);
            return value;
        });
    }

    static SettingValidator requireBrokerIds() {
        SettingValidator idValidator = requireRange(0, Integer.MAX_VALUE);
        return new SettingValidator(
                "a comma-separated list of broker IDs",
                value -> Arrays.stream(value.split(",", -1))
                        .map(String::strip)
                        .map(idValidator.parser())
                        .distinct()
                        .collect(Collectors.joining(",")));
    }
}
