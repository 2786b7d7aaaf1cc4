# Starts Kubernetes: the control plane here, and each node in a network namespace behind a link of 300 Mbps.
# Node N has the address 10.213.1.N+1, and its pods 10.88.N.0/24 behind a bridge.
cd "$WORK"
export PATH=$TOOLS/k8s/bin:$TOOLS/coredns/bin:$TOOLS/debs/root/usr/bin:$TOOLS/debs/root/usr/sbin:$ROOT/bin:$PATH:/usr/sbin
export KUBECONFIG=$WORK/kubeconfig KUBECACHEDIR=$WORK/cache XDG_CACHE_HOME=$WORK/cache
nodes="0 1 2 3" hub=10.213.0.1 api=10.89.0.1

on() { nsenter --net="/run/nodes/h$1" -- "${@:2}"; }
address() { echo "10.213.1.$(($1 + 1))"; }
eventually() {
	for _ in {1..120}; do
		"$@" >eventually.log 2>&1 && return
		sleep 1
	done
	echo "It never came about that: $*"
	cat eventually.log
	exit 1
}

make_network() {
	mount -t tmpfs tmpfs /run
	mkdir /run/nodes
	hostname localhost
	ip link set lo up
	ip link add hub address 02:00:00:00:00:01 up type bridge
	ip addr add $hub/16 dev hub
	ip addr add $api/32 dev hub # kube-proxy starts only for the check of Services.
	local bucket="root tbf rate 300mbit burst 75000 limit 450000"
	for n in $nodes; do
		touch /run/nodes/h$n
		unshare --net=/run/nodes/h$n true
		ip link add port$n master hub up type veth peer name eth0 netns /run/nodes/h$n
		tc qdisc add dev port$n $bucket
		on $n sh -ec "ip link set lo up; ip addr add $(address $n)/16 dev eth0; ip link set eth0 up; tc qdisc add dev eth0 $bucket
			ip route add $api via $hub; echo 1 >/proc/sys/net/ipv4/ip_forward"
		ip route add 10.88.$n.0/24 via "$(address $n)"
		if [ "$NETWORK" = vxlan ]; then
			on $n sh -ec "ip link add vx0 up type vxlan id 1 dstport 4789 dev eth0; ip addr add 10.99.0.$((n + 1))/24 dev vx0"
		fi
		for far in ${nodes/$n/}; do
			if [ "$NETWORK" = vxlan ]; then
				on $n bridge fdb append 00:00:00:00:00:00 dev vx0 dst "$(address $far)"
				on $n ip route add 10.88.$far.0/24 via 10.99.0.$((far + 1))
			else
				on $n ip route add 10.88.$far.0/24 via "$(address $far)"
			fi
		done
	done
}

# pack makes an image of a directory, which starts with a command given in JSON.
pack() {
	mkdir -p "images/$1"
	tar -C "$1" -cf "images/$1/layer.tar" .
	echo "{\"architecture\": \"$(dpkg --print-architecture)\", \"os\": \"linux\", \"config\": {\"Entrypoint\": $2, \"WorkingDir\": \"/tmp\", \"Env\": [\"PATH=/usr/bin\"]},
		\"rootfs\": {\"type\": \"layers\", \"diff_ids\": [\"sha256:$(sha256sum <"images/$1/layer.tar" | cut -d' ' -f1)\"]}}" >"images/$1/config.json"
	echo "[{\"Config\": \"config.json\", \"RepoTags\": [\"registry.example.com/$1:1\"], \"Layers\": [\"layer.tar\"]}]" >"images/$1/manifest.json"
	(cd "images/$1" && tar -cf "../$1.tar" ./*.json layer.tar)
}

# Spark's image is nearly empty: its pods mount this machine's /usr and Spark.
make_images() {
	mkdir -p pause spark/tmp spark/etc
	cp "$TOOLS/debs/root/bin/busybox" pause/sleep
	pack pause '["/sleep", "86400"]'
	for dir in bin lib lib64; do ln -s usr/$dir spark/$dir; done
	echo "root:x:0:0::/tmp:/bin/sh" >spark/etc/passwd
	cp "$ROOT/test/kubernetes/executor" spark/
	pack spark '["/executor"]'
	cp "$ROOT/dist/shufflefair-image.tar" images/
}

start_control_plane() {
	echo "test,admin,1,system:masters" >tokens.csv
	echo "nameserver $hub" >resolv.conf
	mount --bind resolv.conf /etc/resolv.conf
	kubectl config set-cluster test --server https://$api --insecure-skip-tls-verify
	kubectl config set-credentials test --token test
	kubectl config set-context test --cluster test --user test
	kubectl config use-context test
	openssl genrsa -out accounts.key 2048
	etcd --data-dir etcd >etcd.log 2>&1 &
	kube-apiserver --etcd-servers=http://127.0.0.1:2379 --cert-dir=certs --advertise-address=$hub --secure-port=443 --token-auth-file=tokens.csv \
		--authorization-mode=RBAC --allow-privileged --service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key \
		--service-account-issuer=https://$api --service-cluster-ip-range=10.89.0.0/24 --kubelet-preferred-address-types=InternalIP >apiserver.log 2>&1 &
	eventually kubectl get --raw /readyz
	kube-controller-manager --kubeconfig=kubeconfig --leader-elect=false --service-account-private-key-file=accounts.key \
		--root-ca-file=certs/apiserver.crt >controllers.log 2>&1 &
	kube-scheduler --kubeconfig=kubeconfig --leader-elect=false >scheduler.log 2>&1 &
	printf '.:53 {\n kubernetes cluster.local in-addr.arpa {\n  kubeconfig %s test\n }\n}\n' "$KUBECONFIG" >Corefile
	coredns -conf Corefile >coredns.log 2>&1 &
}

# boot runs in a node's own namespaces. A kubelet insists on three machine-wide settings, so it is shown stand-ins for them.
boot() {
	local dir=$WORK/h$1
	hostname "h$1"
	mount --bind "$dir/lib" /var/lib
	mount --bind "$dir/log" /var/log
	mount -t tmpfs tmpfs /run
	mount -t bpf bpf /sys/fs/bpf
	umount -R /sys/fs/cgroup
	mount -t tmpfs tmpfs /sys/fs/cgroup
	for kind in $(cut -d: -f2 /proc/self/cgroup | grep -v name=); do
		mkdir "/sys/fs/cgroup/$kind"
		mount -t cgroup -o "$kind" cgroup "/sys/fs/cgroup/$kind"
	done
	for setting in vm/overcommit_memory=1 kernel/panic=10 kernel/panic_on_oops=1; do
		file=$(mktemp -p /run)
		echo "${setting#*=}" >"$file"
		mount --bind "$file" "/proc/sys/${setting%=*}"
	done
	mount --make-rshared /
	containerd --config "$dir/containerd.toml" >"$dir/containerd.log" 2>&1 &
	until ctr version; do sleep 0.2; done
	for image in images/*.tar; do ctr -n k8s.io images import "$image"; done
	exec kubelet --config "$dir/kubelet.yaml" --kubeconfig "$KUBECONFIG" --node-ip "$(address "$1")"
}

start_node() {
	local dir=$WORK/h$1
	mkdir -p "$dir"/{lib,log,cni}
	cat >"$dir/cni/pods.conflist" <<-END
		{"cniVersion": "0.4.0", "name": "pods", "plugins": [{"type": "bridge", "bridge": "cni0", "isDefaultGateway": true, "mtu": 1450,
		 "ipam": {"type": "host-local", "subnet": "10.88.$1.0/24"}}]}
	END
	cat >"$dir/containerd.toml" <<-END
		version = 2
		disabled_plugins = ["io.containerd.internal.v1.opt"]
		[plugins."io.containerd.grpc.v1.cri"]
		sandbox_image = "registry.example.com/pause:1"
		restrict_oom_score_adj = true
		disable_apparmor = true
		cni = {bin_dir = "$TOOLS/debs/root/usr/lib/cni", conf_dir = "$dir/cni"}
	END
	cat >"$dir/kubelet.yaml" <<-END
		apiVersion: kubelet.config.k8s.io/v1beta1
		kind: KubeletConfiguration
		authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
		authorization: {mode: AlwaysAllow}
		cgroupsPerQOS: false
		enforceNodeAllocatable: []
		failSwapOn: false
		protectKernelDefaults: true
		oomScoreAdj: 0
		makeIPTablesUtilChains: false
		clusterDNS: [$hub]
		clusterDomain: cluster.local
		evictionHard: {memory.available: 1Mi}
		imageGCHighThresholdPercent: 100
		volumePluginDir: /var/lib/volumeplugins
	END
	(
		for group in $CGROUPS; do echo $BASHPID >"$group/h$1/cgroup.procs"; done
		on "$1" unshare --mount --uts --cgroup bash -ec "$(declare -f address boot); boot $1"
	) >"h$1.log" 2>&1 &
}

# The zeros keep kube-proxy from changing the machine's settings.
start_proxy() {
	on "$1" kube-proxy --kubeconfig "$KUBECONFIG" --hostname-override "h$1" --proxy-mode nftables --cluster-cidr 10.88.0.0/16 --oom-score-adj 0 \
		--conntrack-max-per-core 0 --conntrack-tcp-timeout-established 0 --conntrack-tcp-timeout-close-wait 0 >"h$1/proxy.log" 2>&1 &
}

echo "== starting Kubernetes, with $NETWORK pods"
make_network
make_images
start_control_plane >/dev/null
for n in $nodes; do start_node $n; done
eventually kubectl wait --for condition=Ready --timeout 1s node/h{0..3}
