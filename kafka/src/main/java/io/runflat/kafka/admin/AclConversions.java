package io.runflat.kafka.admin;

import io.runflat.kafka.security.ClientSecurity;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclFilter;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.ResourcePattern;
import io.runflat.metadata.security.ResourceType;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.message.DeleteAclsRequestData.DeleteAclsFilter;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsMatchingAcl;
import org.apache.kafka.common.resource.PatternType;
import org.jspecify.annotations.Nullable;

/** Converts ACLs between the protocol and the metadata. Invalid input throws {@link InvalidRequestException}. */
final class AclConversions {
    /** The same for resource types, operations and permission types. */
    private static final byte ANY_CODE = 1;

    private AclConversions() {}

    static Acl parseAcl(AclCreation creation) {
        AclFilter fields = parseFilter(new DeleteAclsFilter()
                .setResourceTypeFilter(creation.resourceType())
                .setPatternTypeFilter(creation.resourcePatternType())
                .setOperation(creation.operation())
                .setPermissionType(creation.permissionType()));
        ResourceType type = fields.resourceType();
        AclOperation operation = fields.operation();
        Boolean allowed = fields.allowed();
        boolean prefixed = fields.patternType() == AclFilter.PatternType.PREFIXED;
        if (type == null
                || operation == null
                || allowed == null
                || (!prefixed && fields.patternType() != AclFilter.PatternType.LITERAL)) {
            throw new InvalidRequestException("ANY and MATCH are valid only in a filter");
        }
        String name = creation.resourceName();
        if (name.isEmpty()) {
            throw new InvalidRequestException("The resource name is empty");
        }
        if (type == ResourceType.CLUSTER && !name.equals(ResourcePattern.CLUSTER_NAME)) {
            throw new InvalidRequestException(
                    "The name of the cluster resource must be " + ResourcePattern.CLUSTER_NAME);
        }
        // A DENY that can never match would only look like a protection.
        if (!creation.principal().startsWith(Acl.USER_PREFIX)
                || creation.principal().equals(Acl.USER_PREFIX)) {
            throw new InvalidRequestException("Expected a principal User:NAME but got " + creation.principal());
        }
        return new Acl(
                new ResourcePattern(type, name, prefixed),
                creation.principal(),
                parseHost(creation.host()),
                operation,
                allowed);
    }

    static AclFilter parseFilter(DeleteAclsFilter filter) {
        AclPermissionType permission = AclPermissionType.fromCode(filter.permissionType());
        PatternType patternType = PatternType.fromCode(filter.patternTypeFilter());
        if (permission.isUnknown() || patternType.isUnknown()) {
            throw new InvalidRequestException("Permission type " + filter.permissionType() + " or pattern type "
                    + filter.patternTypeFilter() + " is unknown");
        }
        return new AclFilter(
                parseCode("Resource type", filter.resourceTypeFilter(), ResourceType.values(), ResourceType::getCode),
                filter.resourceNameFilter(),
                AclFilter.PatternType.valueOf(patternType.name()),
                filter.principalFilter(),
                filter.hostFilter() == null || filter.hostFilter().isEmpty()
                        ? filter.hostFilter()
                        : parseHost(filter.hostFilter()),
                parseCode("Operation", filter.operation(), AclOperation.values(), AclOperation::getCode),
                permission == AclPermissionType.ANY ? null : permission == AclPermissionType.ALLOW);
    }

    static DeleteAclsMatchingAcl convertAcl(Acl acl) {
        return new DeleteAclsMatchingAcl()
                .setErrorMessage(null)
                .setResourceType(acl.pattern().type().getCode())
                .setResourceName(acl.pattern().name())
                .setPatternType((acl.pattern().prefixed() ? PatternType.PREFIXED : PatternType.LITERAL).code())
                .setPrincipal(acl.principal())
                .setHost(acl.host())
                .setOperation(acl.operation().getCode())
                .setPermissionType((acl.allowed() ? AclPermissionType.ALLOW : AclPermissionType.DENY).code());
    }

    private static String parseHost(String host) {
        try {
            return host.equals(Acl.WILDCARD) ? host : ClientSecurity.formatHost(InetAddress.ofLiteral(host));
        } catch (IllegalArgumentException e) {
            throw new InvalidRequestException("Expected an IP address or * as the host but got " + host, e);
        }
    }

    /** Returns null for {@link #ANY_CODE}. */
    private static <T> @Nullable T parseCode(String description, byte code, T[] values, ToIntFunction<T> getCode) {
        return code == ANY_CODE
                ? null
                : Arrays.stream(values)
                        .filter(value -> getCode.applyAsInt(value) == code)
                        .findFirst()
                        .orElseThrow(() -> new InvalidRequestException(description + " " + code + " is unknown"));
    }
}
