# The DNS name of each pod, which must resolve before the pod is ready.
apiVersion: v1
kind: Service
metadata: {name: broker}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: runflat-broker}
  ports: [{name: broker, port: 9092}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: broker}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: runflat-broker}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: broker}
spec:
  serviceName: broker
  replicas: 3
  ordinals: {start: 1}
  # A node becomes ready only together with others.
  podManagementPolicy: Parallel
  # A ready node may still be catching up. Delete the pods one at a time, as in docs/operations/upgrade.md.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app: runflat-broker}}
  template:
    metadata: {labels: {app: runflat-broker}}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: runflat-broker}}
      containers:
        - name: runflat
          image: runflat
          args: [server, /etc/runflat/broker.properties]
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          # A CPU limit would pause the process.
          resources: {requests: {cpu: "4", memory: 8Gi}, limits: {memory: 8Gi}}
          livenessProbe: {httpGet: {path: /live, port: 9404}, initialDelaySeconds: 30}
          readinessProbe: {httpGet: {path: /ready, port: 9404}}
          volumeMounts:
            - {name: config, mountPath: /etc/runflat}
            - {name: data, mountPath: /var/lib/runflat}
      volumes:
        - {name: config, configMap: {name: runflat}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 500Gi}}
