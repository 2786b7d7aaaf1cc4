# Follows deploy/README.md on the cluster of cluster.sh, and checks what becomes of Spark's shuffles.

expect() {
	local what=$1
	shift
	"$@" || { echo "Expected that $what, but not: $*"; exit 1; }
	echo "ok: $what"
}
sf() { shufflefair "$@" --coordinators localhost:7400 --ca cluster/ca.pem --token-file cluster/admin.token; }
sum() { awk -v name="shufflefair_$1" 'index($0, name) == 1 {n += $NF} END {printf "%d", n}'; }
of_agents() { for n in $nodes; do curl -sf "$(address $n):7405/metrics"; done | sum "$1"; }
of_coordinators() {
	for ip in $(kubectl get pods -l app.kubernetes.io/name=shufflefair-coordinator -o 'jsonpath={..podIP}'); do curl -sf "$ip:7406/metrics"; done | sum "$1"
}
set_values() {
	helm upgrade shufflefair "$ROOT/deploy/helm" --reuse-values "$@" >/dev/null
	kubectl rollout status daemonset/agent --timeout 180s >/dev/null
}

install_chart() {
	shufflefair init cluster --cluster prod --tenant etl,adhoc,other --tunnel-ports 7100-7199 \
		$(for i in 0 1 2; do echo --coordinator coordinator-$i=coordinator-$i.coordinators.shufflefair.svc; done)
	for i in 0 1 2; do # In place of a storage class.
		install -d -o 7400 -g 7400 volume$i
		kubectl apply -f - <<-END
			apiVersion: v1
			kind: PersistentVolume
			metadata: {name: volume$i}
			spec: {capacity: {storage: 10Gi}, accessModes: [ReadWriteOnce], hostPath: {path: $WORK/volume$i}}
		END
	done
	kubectl create namespace shufflefair
	kubectl config set-context --current --namespace shufflefair
	kubectl create secret generic coordinators --from-file cluster/coordinators/coordinator-0/authority.pem \
		$(for i in 0 1 2; do echo --from-file coordinator-$i.pem=cluster/coordinators/coordinator-$i/node.pem; done)
	helm install shufflefair "$ROOT/deploy/helm" --set-file cluster=cluster/shufflefair.toml,ca=cluster/ca.pem --set image="$IMAGE" \
		--set agent.capacity=265Mbps,agent.rackLabel=example.com/rack,agent.resources.requests.cpu=0,coordinator.resources.requests.cpu=0,coordinator.replicas=3 \
		--set "inPlace.interfaces={eth0$(test "$NETWORK" = routed || echo ,vx0)}"
	kubectl rollout status statefulset/coordinator --timeout 180s
	kubectl port-forward coordinator-0 7400 >forward.log 2>&1 &
	eventually sf status
	sf token invite --valid-for 720h | kubectl create secret generic join --from-file token=/dev/stdin
	kubectl rollout status daemonset/agent --timeout 180s
	sf settings --scale 94
}

# shuffle runs a job in a namespace, with an executor on each untainted node and its driver on h3. It sets fetched to the bytes
# that Spark says crossed between executors.
shuffle() {
	local namespace=$1
	shift
	kubectl create namespace "$namespace" >/dev/null
	eventually kubectl get serviceaccount default --namespace "$namespace"
	mkdir "events-$namespace"
	cat >executor.yaml <<-END
		apiVersion: v1
		kind: Pod
		spec:
		  terminationGracePeriodSeconds: 1
		  affinity:
		    podAntiAffinity:
		      requiredDuringSchedulingIgnoredDuringExecution:
		        - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {spark-role: executor}}}
		  containers:
		    - name: executor
		      volumeMounts:
		        - {name: usr, mountPath: /usr, readOnly: true}
		        - {name: java, mountPath: /etc/java-17-openjdk, readOnly: true}
		        - {name: spark, mountPath: /spark, readOnly: true}
		  volumes:
		    - {name: usr, hostPath: {path: /usr}}
		    - {name: java, hostPath: {path: /etc/java-17-openjdk}}
		    - {name: spark, hostPath: {path: $SPARK_HOME}}
	END
	SPARK_LOCAL_IP=$(address 3) SPARK_LOCAL_DIRS=$WORK on 3 timeout 300 "$SPARK_HOME/bin/spark-submit" --master k8s://https://$api:443 \
		$(printf -- '--conf spark.%s ' kubernetes.trust.certificates=true kubernetes.namespace="$namespace" \
			kubernetes.container.image=registry.example.com/spark:1 kubernetes.executor.podTemplateFile=executor.yaml \
			kubernetes.executor.request.cores=0 executor.instances=3 scheduler.minRegisteredResourcesRatio=1 \
			scheduler.maxRegisteredResourcesWaitingTime=120s driver.host="$(address 3)" driver.blockManager.port=7200 blockManager.port=7100 \
			eventLog.enabled=true eventLog.dir="$WORK/events-$namespace") "$@" "$ROOT/test/kubernetes/job.py" >"spark-$namespace.log" 2>&1
	expect "the job's result is right" grep -qx "The result is right." "spark-$namespace.log"
	fetched=$(grep -ho '"Remote Bytes Read":[0-9]*' "events-$namespace"/* | awk -F: '{n += $2} END {printf "%d", n}')
	expect "$fetched bytes have crossed between nodes" test "$fetched" -gt 30000000
}

replace_agents_in_shuffle() {
	local moved='port_moved_bytes_total{side="ingress"' before
	before=$(of_agents "$moved")
	while [ "$(of_agents "$moved")" -lt $((before + 2000000)) ]; do sleep 0.05; done
	kubectl delete pods -l app.kubernetes.io/name=shufflefair-agent >replaced.log
}

has_served() { test "$(of_coordinators "tenant_received_bytes_total{tenant=\"$1\"")" -ge "$fetched"; }

# start_pod takes a namespace, an application's name, a node and a command.
start_pod() {
	kubectl apply -f - <<-END
		apiVersion: v1
		kind: Pod
		metadata: {namespace: $1, name: $2-$3, labels: {app: $2}}
		spec:
		  nodeName: $3
		  terminationGracePeriodSeconds: 1
		  containers:
		    - name: $2
		      image: registry.example.com/spark:1
		      command: [sh, -c, "$4"]
		      volumeMounts: [{name: usr, mountPath: /usr, readOnly: true}, {name: files, mountPath: /files, readOnly: true}]
		  volumes: [{name: usr, hostPath: {path: /usr}}, {name: files, hostPath: {path: $WORK/files}}]
	END
	kubectl wait --namespace "$1" --for condition=Ready --timeout 60s "pod/$2-$3"
}

in_client() { kubectl exec --namespace analysts client-h3 -- sh -ec "$1"; }
download() { in_client 'for i in 1 2 3 4; do curl -sfm 30 server.default.svc.cluster.local:7101/noise | cmp - /files/noise; done'; }

check_service() {
	local escapes
	escapes=$(of_agents in_place_escapes_total)
	mkdir files
	head -c 10000000 /dev/urandom >files/noise
	for n in $nodes; do start_proxy $n; done
	for node in h0 h1; do start_pod default server $node "python3 -m http.server -d /files 7102" >/dev/null; done
	start_pod analysts client h3 "sleep 3600" >/dev/null
	kubectl create service clusterip server --namespace default --tcp 7101:7102 >/dev/null
	eventually download
	fetched=$(($(of_coordinators 'tenant_received_bytes_total{tenant="adhoc"') + 80000000))
	expect "downloads from two backends are right" download
	kubectl delete pod --namespace default server-h0 >/dev/null
	expect "they are right once a backend has gone" download
	eventually has_served adhoc
	echo "ok: the client's tenant has had their bytes scheduled"
	expect "no connection has escaped" test "$(of_agents in_place_escapes_total)" = "$escapes"
}

echo "== installing the chart"
kubectl taint node h3 dedicated=drivers:NoSchedule >/dev/null
kubectl label node h2 h3 example.com/rack=east >/dev/null
install_chart >install.log 2>&1
expect "all four nodes schedule in place, the tainted one too" test "$(of_agents in_place_enabled)" = 4
expect "the labelled nodes are in their rack" test "$(sf host list | grep -c east)" = 2

echo "== Spark with the plugin"
plugin=(--jars "$ROOT/spark/target/shufflefair-spark.jar" --conf spark.plugins=io.shufflefair.spark.Plugin
	--conf spark.shufflefair.tokenFile="$WORK/cluster/tenants/etl.token")
shuffle with-plugin "${plugin[@]}"
eventually has_served etl
echo "ok: the token's tenant has had $(of_coordinators 'tenant_received_bytes_total{tenant="etl"') bytes scheduled"
expect "its stages' coflows are complete" grep -q spark/ <(sf list --state complete)

echo "== stock Spark, on a listed port"
set_values --set 'inPlace.unclaimed_ports={7100-7199},inPlace.default_tenant=other,inPlace.pod_tenants.analysts=adhoc'
shuffle analysts
eventually has_served adhoc
echo "ok: the namespace's tenant has had $(of_coordinators 'tenant_received_bytes_total{tenant="adhoc"') bytes scheduled"
expect "no connection has escaped" test "$(of_agents in_place_escapes_total)" = 0
expect "the doctor is content" kubectl exec -i daemonset/agent -c agent -- shufflefair doctor --token-file /dev/stdin <cluster/tenants/etl.token

echo "== Spark with the plugin, while every agent is replaced in the middle of its shuffle"
replace_agents_in_shuffle &
shuffle under-faults "${plugin[@]}"
expect "the agents have been replaced" grep -q deleted replaced.log
expect "no task has failed" test "$(cat events-under-faults/* | grep SparkListenerTaskEnd | grep -vc '"Reason":"Success"')" = 0
kubectl rollout status daemonset/agent --timeout 180s >/dev/null

echo "== a Service, through kube-proxy"
check_service

echo "== turning it off"
set_values --set scheduleInPlace=false
expect "every agent has removed its programs" test "$(kubectl logs -l app.kubernetes.io/name=shufflefair-agent -c agent --tail 100 | grep -c 'removed the programs')" = 4
