#!/usr/bin/env bash
# Installs the outside programs that the tests run and that are not on PATH:
# Debian's packages system-wide, and promtool, s5cmd and SeaweedFS into $1.
set -euo pipefail
tools=$1

for_windows=(wine:wine x86_64-w64-mingw32-gcc:gcc-mingw-w64-x86-64-win32 zip:zip)
missing=()
for pair in "${for_windows[@]}" curl:curl wget:wget jq:jq rclone:rclone nginx:nginx-light spin:spin gcc:gcc chromium:chromium qemu-aarch64:qemu-user npm:npm ip:iproute2 nft:nftables systemd-analyze:systemd; do
	command -v "${pair%:*}" >/dev/null || missing+=("${pair#*:}")
done
# The gateway's tests use these two from Debian, whatever else is on PATH.
[[ -x /usr/bin/aws ]] || missing+=(awscli)
[[ -d /usr/lib/python3/dist-packages/boto3 ]] || missing+=(python3-boto3)
sudo=()
((EUID == 0)) || sudo=(sudo)
if ((${#missing[@]})) || ! command -v promtool >/dev/null || ! command -v miniupnpd >/dev/null; then
	"${sudo[@]}" apt-get update -qq
fi
if ((${#missing[@]})); then
	"${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${missing[@]}"
fi

if ! command -v weed >/dev/null; then
	micromamba create -y -q -p "$tools/seaweedfs" -c conda-forge seaweedfs=4.18
	mkdir -p "$tools/bin"
	ln -sf "$tools/seaweedfs/bin/weed" "$tools/bin/weed"
fi

if ! command -v s5cmd >/dev/null; then
	micromamba create -y -q -p "$tools/s5cmd" -c conda-forge s5cmd=2.3.0
	mkdir -p "$tools/bin"
	ln -sf "$tools/s5cmd/bin/s5cmd" "$tools/bin/s5cmd"
fi

# Installing Debian's package would start a Prometheus server, so it is only unpacked.
if ! command -v promtool >/dev/null; then
	mkdir -p "$tools/bin"
	(cd "$tools" && apt-get download -qq prometheus && dpkg-deb -x prometheus_*.deb prometheus && rm prometheus_*.deb)
	ln -sf "$tools/prometheus/usr/bin/promtool" "$tools/bin/promtool"
fi

# So is miniupnpd, which tests start only inside network namespaces. Its libraries come with nftables.
if ! command -v miniupnpd >/dev/null; then
	mkdir -p "$tools/bin"
	(cd "$tools" && apt-get download -qq miniupnpd-nftables && dpkg-deb -x miniupnpd-nftables_*.deb miniupnpd && rm miniupnpd-nftables_*.deb)
	ln -sf "$tools/miniupnpd/usr/sbin/miniupnpd" "$tools/bin/miniupnpd"
fi
