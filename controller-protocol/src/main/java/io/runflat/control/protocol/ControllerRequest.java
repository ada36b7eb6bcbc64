package io.runflat.control.protocol;

/** A request whose response is a record of type {@code R}. */
public sealed interface ControllerRequest<R>
        permits AllocateProducerIdsRequest,
                AlterBrokerConfigsRequest,
                AlterGroupConfigsRequest,
                AlterCredentialsRequest,
                AlterPartitionsRequest,
                AlterQuotasRequest,
                AlterReassignmentsRequest,
                AlterReplicaDirectoriesRequest,
                AlterTopicConfigsRequest,
                AlterVotersRequest,
                CreateAclsRequest,
                CreatePartitionsRequest,
                CreateTopicsRequest,
                DeleteAclsRequest,
                DeleteRecordsRequest,
                DeleteTopicsRequest,
                DescribeQuorumRequest,
                ElectLeadersRequest,
                RegisterBrokerRequest,
                ReportLoadRequest,
                ReportPositionsRequest,
                ReportRemoteStoreRequest,
                UnregisterBrokerRequest {
    /** Creates the response for a request that was rejected as a whole or whose outcome is unknown. */
    R createErrorResponse(ControllerError error);
}
