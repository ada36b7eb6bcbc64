package io.runflat.kafka.protocol;

import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TopicData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;

/**
 * Creates the elements of responses that the codec keeps in hash tables, and whose keys a client chooses. Colliding
 * keys make such a table take cubic time. A response is only iterated, so these elements hash by identity instead.
 */
public final class ResponseElements {
    private ResponseElements() {}

    public static MetadataResponseTopic createMetadataResponseTopic() {
        return new MetadataResponseTopic() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }

    public static CreatableTopicResult createCreatableTopicResult() {
        return new CreatableTopicResult() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }

    public static DeletableTopicResult createDeletableTopicResult() {
        return new DeletableTopicResult() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }

    public static DeletableGroupResult createDeletableGroupResult() {
        return new DeletableGroupResult() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }

    public static OffsetDeleteResponseTopic createOffsetDeleteResponseTopic() {
        return new OffsetDeleteResponseTopic() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }

    public static OffsetDeleteResponsePartition createOffsetDeleteResponsePartition() {
        return new OffsetDeleteResponsePartition() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }

    public static DeleteRecordsTopicResult createDeleteRecordsTopicResult() {
        return new DeleteRecordsTopicResult() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }

    public static DeleteRecordsPartitionResult createDeleteRecordsPartitionResult() {
        return new DeleteRecordsPartitionResult() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }

    public static OffsetForLeaderTopicResult createOffsetForLeaderTopicResult() {
        return new OffsetForLeaderTopicResult() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }

    public static AddPartitionsToTxnTopicResult createAddPartitionsToTxnTopicResult() {
        return new AddPartitionsToTxnTopicResult() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }

    public static AddPartitionsToTxnPartitionResult createAddPartitionsToTxnPartitionResult() {
        return new AddPartitionsToTxnPartitionResult() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }

    public static TopicData createTransactionTopic() {
        return new TopicData() {
            @Override
            public int hashCode() {
                return System.identityHashCode(this);
            }
        };
    }
}
