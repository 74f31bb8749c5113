#!/bin/bash
# Runs the file system tests on the kernel in a Debian package, under QEMU's software emulation.
#
#     apt-get install qemu-system-x86 busybox-static cpio kmod
#     apt-get download linux-image-6.1.0-53-amd64
#     test/kernels/run.sh linux-image-6.1.0-53-amd64_*.deb -test.run 'Close' -test.v
#
# The guest has no network, and sees this machine's root directory, read-only, for its programs.
set -euo pipefail

if (($# == 0)); then
	echo "usage: $0 KERNEL_PACKAGE [TEST_FLAG...]" >&2
	exit 2
fi
package=$(realpath "$1")
shift
cd "$(dirname "$0")/../.."
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
kernel_directory=$work_directory/kernel
image_directory=$work_directory/image

dpkg --extract "$package" "$kernel_directory"
[[ -d $kernel_directory/lib ]] || ln -s usr/lib "$kernel_directory/lib"
release=$(ls "$kernel_directory/lib/modules")
depmod --basedir "$kernel_directory" "$release"

mkdir -p "$image_directory"/{modules,root,tests}
cp "$(command -v busybox)" "$image_directory"
index=100 # The names sort in the order of their dependencies.
while read -r module; do
	xz --decompress --force --stdout "$module" >"$image_directory/modules/$index.ko"
	index=$((index + 1))
done < <(modprobe --dirname "$kernel_directory" --set-version "$release" --show-depends --all virtio_pci 9pnet_virtio 9p fuse |
	awk '$1 == "insmod" && !seen[$2]++ { print $2 }')

go build -tags failpoints -buildvcs=false -o "$image_directory/tests/shotfs" ./cmd/shotfs
go test -c -o "$image_directory/tests/filesystem.test" ./test/filesystem
mkdir -p "$image_directory/tests/test/filesystem"
cp -r examples "$image_directory/tests"
cp -r test/filesystem/testdata "$image_directory/tests/test/filesystem"

cat >"$image_directory/tests/run" <<END
export PATH=/usr/sbin:/usr/bin:/sbin:/bin HOME=/tmp GOMAXPROCS=2 SHOTFS_TEST_BINARY=/run/tests/shotfs
cd /run/tests/test/filesystem
uname --kernel-release --kernel-version
../../filesystem.test -test.parallel 2 -meta-nodes 1 -execve-blocks ${*@Q}
echo "exit code of the tests: \$?"
END

cat >"$image_directory/init" <<'END'
#!/busybox sh
/busybox mkdir /bin
/busybox --install -s /bin
for module in /modules/*; do insmod "$module"; done
mount -t 9p -o trans=virtio,version=9p2000.L,msize=512000,cache=loose,ro host /root
mount -t proc proc /root/proc
mount -t sysfs sysfs /root/sys
mount -t devtmpfs devtmpfs /root/dev
mkdir /root/dev/shm
mount -t tmpfs tmpfs /root/dev/shm
mount -t tmpfs tmpfs /root/tmp
mount -t tmpfs tmpfs /root/run
ln -s /proc/self/fd /root/dev/fd
ln -s fd/0 /root/dev/stdin
ln -s fd/1 /root/dev/stdout
ln -s fd/2 /root/dev/stderr
ip link set lo up
mv /tests /root/run
cp /busybox /root/run
exec switch_root /root /bin/bash -c 'bash /run/tests/run; /run/busybox poweroff -f'
END
chmod +x "$image_directory/init"
(cd "$image_directory" && find . | cpio --create --format=newc --quiet) >"$work_directory/initrd"

qemu-system-x86_64 -accel tcg,thread=multi -cpu Westmere -smp "${CORE_COUNT:-8}" -m 8G -nic none -nographic -no-reboot \
	-kernel "$kernel_directory/boot/vmlinuz-$release" -initrd "$work_directory/initrd" \
	-append "console=ttyS0 quiet panic=-1 mitigations=off tsc=reliable" \
	-virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap </dev/null | tee "$work_directory/console"
grep --quiet 'exit code of the tests: 0' "$work_directory/console"
