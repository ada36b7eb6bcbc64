# NOT RUN on Kubernetes: the tests check only the two properties files. It needs Kubernetes 1.35 for the pods' zone label.
# Set the image that you built from deploy/Dockerfile, and run: kubectl apply -k deploy/kubernetes
# The listeners neither authenticate nor encrypt. Restrict them with a NetworkPolicy, or follow docs/operations/security.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [controllers.yaml, brokers.yaml]
images:
  - {name: runflat, newName: runflat, newTag: 0.5.0}
configMapGenerator:
  - name: runflat
    files: [controller.properties, broker.properties]
