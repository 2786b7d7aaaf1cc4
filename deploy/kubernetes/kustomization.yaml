# README.md, one directory up, says how to make the ConfigMap and the two Secrets that these refer to.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: shufflefair
resources:
  - coordinators.yaml
  - agents.yaml
images:
  - name: shufflefair
    newName: registry.example.com/shufflefair
    newTag: "0.3.0-dev"
