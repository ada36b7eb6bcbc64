"""A network namespace, a loop disk and a blkio control group that stand in for one machine. Needs root."""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

BRIDGE = "bridge0"
BRIDGE_HOST = "10.9.0.254"
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_command(*arguments):
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def create_private_network():
    """Moves this process to new network and mount namespaces, so that its links and mounts end with it."""
    os.unshare(os.CLONE_NEWNET | os.CLONE_NEWNS)
    run_command("mount", "--make-rprivate", "/")
    run_command("mount", "--mkdir", "-t", "tmpfs", "tmpfs", "/run/netns")
    run_command("ip", "link", "set", "lo", "up")
    run_command("ip", "link", "add", BRIDGE, "address", "02:00:00:00:00:01", "up", "type", "bridge")
    run_command("ip", "address", "add", f"{BRIDGE_HOST}/24", "dev", BRIDGE)


class VirtualMachine:
    def __init__(self, number, directory, cleanup):
        self.name = f"machine{number}"
        self.host = f"10.9.0.{number}"
        self.directory = directory
        self.volume = directory / "volume"
        self.cleanup = cleanup
        self.process = self.device = None
        self.control_group = Path(f"/sys/fs/cgroup/blkio/fault-run-{os.getpid()}-{number}")
        directory.mkdir(parents=True)
        self.control_group.mkdir()
        cleanup.callback(self.control_group.rmdir)
        run_command("ip", "netns", "add", self.name)
        run_command("ip", "link", "add", self.name, "type", "veth", "peer", "eth0", "netns", self.name)
        run_command("ip", "link", "set", self.name, "master", BRIDGE, "up")
        run_command("ip", "-n", self.name, "address", "add", f"{self.host}/24", "dev", "eth0")
        for link in ("lo", "eth0"):
            run_command("ip", "-n", self.name, "link", "set", link, "up")
        cleanup.callback(self.kill_processes)

    def create_disk(self, size):
        image = self.directory / "disk.img"
        run_command("truncate", "--size", size, image)
        self.cleanup.callback(image.unlink)
        run_command("mkfs.ext4", "-q", "-m", 0, "-b", 4096, "-N", 65536, image)
        self.device = run_command("losetup", "--find", "--show", "--direct-io=on", image)
        self.cleanup.callback(run_command, "losetup", "--detach", self.device)
        self.volume.mkdir()
        self.mount_disk()
        self.cleanup.callback(run_command, "umount", self.volume)
        self.cleanup.callback(self.kill_processes)
        self.cleanup.callback(self.limit_write_rate, 0)

    def mount_disk(self):
        run_command("mount", "-o", "noatime", self.device, self.volume)

    def start_process(self, command, environment):
        script = f'echo $$ >{self.control_group}/cgroup.procs && exec nsenter --net=/run/netns/{self.name} "$@"'
        with open(self.directory / "output.log", "a") as log:
            self.process = subprocess.Popen(
                ["sh", "-c", script, "sh", *map(str, command)],
                stdout=log,
                stderr=log,
                env={**os.environ, **environment},
                start_new_session=True,
            )

    def signal_processes(self, signal_number):
        """Returns whether the machine has a process."""
        pids = (self.control_group / "cgroup.procs").read_text().split()
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal_number)
        return bool(pids)

    def kill_processes(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        while self.signal_processes(signal.SIGKILL):
            time.sleep(0.05)

    def set_link(self, is_connected):
        run_command("ip", "link", "set", self.name, *(["master", BRIDGE] if is_connected else ["nomaster"]))

    def drop_packets(self, percent):
        rules = f"table inet loss {{ chain input {{ type filter hook input priority 0; numgen random mod 100 < {percent} drop; }}; }}"
        run_command("nsenter", f"--net=/run/netns/{self.name}", "nft", rules)

    def limit_write_rate(self, bytes_per_second):
        """A limit of 0 removes the rule."""
        device_id = os.stat(self.device).st_rdev
        rule = f"{os.major(device_id)}:{os.minor(device_id)} {bytes_per_second}"
        (self.control_group / "blkio.throttle.write_bps_device").write_text(rule)

    def shut_down_file_system(self):
        """Loses every write that has not reached the device."""
        descriptor = os.open(self.volume, os.O_RDONLY)
        try:
            if os.fstat(descriptor).st_dev != os.stat(self.device).st_rdev:
                raise RuntimeError(f"{self.volume} is not a mount of {self.device}")
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def remount_disk(self):
        run_command("umount", self.volume)
        self.mount_disk()
