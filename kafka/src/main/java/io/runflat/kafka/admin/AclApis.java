package io.runflat.kafka.admin;

import io.runflat.control.protocol.CreateAclsRequest;
import io.runflat.control.protocol.DeleteAclsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclFilter;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData.DeleteAclsFilter;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeAclsResponseData.AclDescription;
import org.apache.kafka.common.message.DescribeAclsResponseData.DescribeAclsResource;
import org.apache.kafka.common.protocol.ApiKeys;

/** DescribeAcls, CreateAcls and DeleteAcls. */
public final class AclApis implements ApiFamily {
    private static final int ACL_COMPARISONS_PER_WEIGHT = 200;

    private final SecurityConfig config;
    private final Shards shards;
    private final ControllerChannel controller;

    public AclApis(SecurityConfig config, Shards shards, ControllerChannel controller) {
        this.config = config;
        this.shards = shards;
        this.controller = controller;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.DESCRIBE_ACLS,
                1,
                3,
                DescribeAclsRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.DESCRIBE),
                this::describeAcls);
        registry.registerApi(
                ApiKeys.CREATE_ACLS,
                1,
                3,
                CreateAclsRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.ALTER),
                this::createAcls);
        registry.registerApi(
                ApiKeys.DELETE_ACLS,
                1,
                3,
                DeleteAclsRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.ALTER),
                this::deleteAcls);
    }

    private void describeAcls(DescribeAclsRequestData request, RequestContext context) {
        DescribeAclsResponseData response = new DescribeAclsResponseData().setErrorMessage(null);
        ErrorSink errors = (code, message) -> response.setErrorCode(code).setErrorMessage(message);
        errors.reportExceptions(() -> {
            checkAuthorizationIsEnabled();
            AclFilter filter = AclConversions.parseFilter(new DeleteAclsFilter()
                    .setResourceTypeFilter(request.resourceTypeFilter())
                    .setResourceNameFilter(request.resourceNameFilter())
                    .setPatternTypeFilter(request.patternTypeFilter())
                    .setPrincipalFilter(request.principalFilter())
                    .setHostFilter(request.hostFilter())
                    .setOperation(request.operation())
                    .setPermissionType(request.permissionType()));
            shards.getImage().security().acls().getAcls().stream()
                    .filter(filter::matchesAcl)
                    .collect(Collectors.groupingBy(Acl::pattern, LinkedHashMap::new, Collectors.toList()))
                    .values()
                    .forEach(acls -> response.resources().add(describeResource(acls)));
        });
        context.sendResponse(response);
    }

    private static DescribeAclsResource describeResource(List<Acl> acls) {
        var first = AclConversions.convertAcl(acls.getFirst());
        return new DescribeAclsResource()
                .setResourceType(first.resourceType())
                .setResourceName(first.resourceName())
                .setPatternType(first.patternType())
                .setAcls(acls.stream()
                        .map(AclConversions::convertAcl)
                        .map(acl -> new AclDescription()
                                .setPrincipal(acl.principal())
                                .setHost(acl.host())
                                .setOperation(acl.operation())
                                .setPermissionType(acl.permissionType()))
                        .toList());
    }

    private void createAcls(CreateAclsRequestData request, RequestContext context) {
        CreateAclsResponseData response = new CreateAclsResponseData();
        var batch = new ControllerBatch<Acl, Outcome>(controller, context);
        for (var creation : request.creations()) {
            var result = new CreateAclsResponseData.AclCreationResult();
            response.results().add(result);
            ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
            errors.reportExceptions(() -> {
                checkAuthorizationIsEnabled();
                batch.addElement(AclConversions.parseAcl(creation), errors::setOutcome);
            });
        }
        batch.sendRequest(
                acls -> new CreateAclsRequest(acls, config.allowIfNoAcl()),
                Outcome.Response::outcomes,
                () -> context.sendResponse(response));
    }

    private void deleteAcls(DeleteAclsRequestData request, RequestContext context) {
        DeleteAclsResponseData response = new DeleteAclsResponseData();
        var batch = new ControllerBatch<AclFilter, DeleteAclsRequest.Result>(controller, context);
        for (DeleteAclsFilter filter : request.filters()) {
            var result = new DeleteAclsResponseData.DeleteAclsFilterResult();
            response.filterResults().add(result);
            ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
            errors.reportExceptions(() -> {
                checkAuthorizationIsEnabled();
                // The controller compares each filter with every ACL.
                long weight = shards.getImage().security().acls().getAcls().size() / ACL_COMPARISONS_PER_WEIGHT;
                batch.addElement(AclConversions.parseFilter(filter), weight, deletion -> {
                    errors.setOutcome(deletion.outcome());
                    result.setMatchingAcls(deletion.deletedAcls().stream()
                            .map(AclConversions::convertAcl)
                            .toList());
                });
            });
        }
        batch.sendRequest(
                DeleteAclsRequest::new, DeleteAclsRequest.Response::results, () -> context.sendResponse(response));
    }

    private void checkAuthorizationIsEnabled() {
        if (!config.isAuthorizing(shards.getImage().security().acls())) {
            throw new SecurityDisabledException(
                    "Authorization is off, because no listener of this broker authenticates its clients");
        }
    }
}
