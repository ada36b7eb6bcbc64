package io.runflat.integration;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.runflat.common.WireTag;
import io.runflat.common.codec.MessageCodec;
import io.runflat.control.protocol.ControllerRequest;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the records, sealed interfaces and enums whose declarations define a stored format or a message. */
final class SchemaListing {
    private final SortedMap<String, List<String>> membersByType = new TreeMap<>();

    /** Starts at the types of all codec fields, the controller's responses, and the types with a {@link WireTag}. */
    static String createListing() {
        SchemaListing listing = new SchemaListing();
        for (JavaClass productClass : new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("io.runflat")) {
            listing.addRoots(productClass.reflect());
        }
        StringBuilder text = new StringBuilder();
        listing.membersByType.forEach((name, members) -> {
            text.append(name).append('\n');
            members.forEach(member -> text.append("    ").append(member).append('\n'));
        });
        return text.toString();
    }

    private void addRoots(Class<?> type) {
        Stream.concat(
                        Arrays.stream(type.getDeclaredFields()).map(Field::getGenericType),
                        Arrays.stream(type.getGenericInterfaces()))
                .forEach(candidate -> {
                    if (candidate instanceof ParameterizedType generic
                            && List.of(MessageCodec.class, ControllerRequest.class)
                                    .contains(generic.getRawType())
                            && generic.getActualTypeArguments()[0] instanceof Class<?> root) {
                        addType(root);
                    }
                });
        if (Arrays.stream(type.getDeclaredFields()).anyMatch(field -> field.isAnnotationPresent(WireTag.class))) {
            addType(type);
        }
    }

    /** Returns the name of {@code type} in the listing. */
    private String addType(Type type) {
        if (type instanceof ParameterizedType generic) {
            String rawName = addType(generic.getRawType());
            return ((Class<?>) generic.getRawType()).isSealed()
                    ? rawName
                    : Arrays.stream(generic.getActualTypeArguments())
                            .map(this::addType)
                            .collect(Collectors.joining(", ", rawName + "<", ">"));
        }
        Class<?> rawType = (Class<?>) type;
        if (!rawType.getName().startsWith("io.runflat.")) {
            return rawType.getSimpleName();
        }
        String name = rawType.getName().substring("io.runflat.".length()).replace('$', '.');
        if (!membersByType.containsKey(name)) {
            membersByType.put(name, listMembers(rawType));
        }
        return name;
    }

    private List<String> listMembers(Class<?> type) {
        if (type.isRecord()) {
            return Arrays.stream(type.getRecordComponents())
                    .map(this::describeComponent)
                    .toList();
        }
        Stream<AnnotatedElement> alternatives = type.isEnum()
                ? Arrays.stream(type.getDeclaredFields())
                        .filter(Field::isEnumConstant)
                        .map(field -> field)
                : Arrays.stream(type.getPermittedSubclasses()).map(subtype -> subtype);
        return alternatives
                .sorted(Comparator.comparingInt(SchemaListing::getTag))
                .map(alternative -> getTag(alternative) + " = "
                        + (alternative instanceof Field field ? field.getName() : addType((Class<?>) alternative)))
                .toList();
    }

    private String describeComponent(RecordComponent component) {
        boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        return component.getName() + ": " + addType(component.getGenericType()) + (isNullable ? "?" : "");
    }

    private static int getTag(AnnotatedElement element) {
        WireTag tag = element.getAnnotation(WireTag.class);
        if (tag == null) {
            throw new AssertionError(element + " has no @WireTag");
        }
        return tag.value();
    }
}
