# Three nodes, spread over zones. docs/kubernetes.md says what to change first.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: varve # bind this to the cloud identity that may use the bucket
automountServiceAccountToken: false
---
apiVersion: v1
kind: Service
metadata:
  name: varve # for applications
spec:
  selector: {app.kubernetes.io/name: varve}
  ports:
    - {name: mysql, port: 3306, targetPort: mysql}
---
apiVersion: v1
kind: Service
metadata:
  name: varve-nodes # for operators and Prometheus, who also need a node that is not ready
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: varve}
  ports:
    - {name: http, port: 8306, targetPort: http}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: varve
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: varve}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: varve
spec:
  replicas: 3
  serviceName: varve-nodes
  # A pod that cannot start, as in a lost zone, must not hold the others back. Updates still go one at a time.
  podManagementPolicy: Parallel
  # Time for a node to become a standby again before the next one stops.
  minReadySeconds: 30
  # The volumes are only caches.
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Delete}
  selector:
    matchLabels: {app.kubernetes.io/name: varve}
  template:
    metadata:
      labels: {app.kubernetes.io/name: varve}
    spec:
      serviceAccountName: varve
      # Links would define VARVE_* variables, which the program takes for flags.
      enableServiceLinks: false
      # This covers VARVE_DRAIN_ON_STOP, and then the 90 s that stopping needs.
      terminationGracePeriodSeconds: 600
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: varve}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: varve}
      containers:
        - name: varve
          image: registry.invalid/varve:VERSION # built from the Dockerfile
          args: [serve]
          env:
            - {name: VARVE_STORE, value: "s3://BUCKET/PREFIX?region=us-east-1"}
            - {name: VARVE_ETCD, value: "http://etcd:2379"}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: VARVE_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: VARVE_ZONE # Kubernetes 1.35 and later copy this label from the pod's machine
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: VARVE_LISTEN, value: ":3306"}
            # Other nodes call these two in a failover, which must not wait for DNS.
            - {name: VARVE_PEER_LISTEN, value: "[$(POD_IP)]:7306"}
            - {name: VARVE_HTTP, value: "[$(POD_IP)]:8306"}
            - {name: VARVE_DRAIN_ON_STOP, value: 8m} # waits for the new owners' caches to warm
            - {name: VARVE_MEMORY, value: 8GiB} # a tenth under the limit
            - {name: VARVE_CACHE_DIR, value: /var/cache/varve}
            - {name: VARVE_CACHE_SIZE, value: 200GiB} # with the next, within the volume
            - {name: VARVE_SPILL_SIZE, value: 64GiB}
          envFrom:
            - secretRef: {name: varve} # VARVE_CLUSTER_SECRET, and for a new store VARVE_ROOT_PASSWORD
          ports:
            - {name: mysql, containerPort: 3306}
            - {name: peer, containerPort: 7306}
            - {name: http, containerPort: 8306}
          resources:
            # There is no limit on CPU: a throttled node looks paused, and loses its databases.
            requests: {cpu: "4", memory: 9Gi}
            limits: {memory: 9Gi}
          startupProbe: # a node that starts in an outage of the store waits, and a restart would not help
            httpGet: {path: /healthz, port: http}
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 18
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 3
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cache, mountPath: /var/cache/varve}
  volumeClaimTemplates:
    - metadata:
        name: cache
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 300Gi}
