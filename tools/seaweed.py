"""SeaweedFS as a local S3 service. Needs `weed` on PATH, as after tools/install-clients."""

import http.client
import json
import socket
import subprocess
import time

PORT_OPTIONS = [
    f"{service}.port{suffix}" for service in ("s3", "master", "volume", "filer") for suffix in ("", ".grpc")
]
WEED_ARGUMENTS = """-logtostderr=true server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -filer
    -filer.localSocket=filer.sock -s3 -s3.port.iceberg=0 -s3.localSocket=s3.sock -s3.iam=false -s3.config=s3.json
    -master.volumeSizeLimitMB=1024 -volume.max=64 -volume.preStopSeconds=0"""
START_TIMEOUT_SECONDS = 60


class Store:
    """A SeaweedFS process on loopback."""

    def __init__(self, directory, base_port, s3_host="127.0.0.1"):
        self.s3_host = s3_host
        self.directory = directory
        self.base_port = base_port
        directory.mkdir(exist_ok=True)
        identity = {"name": "test", "credentials": [{"accessKey": "test", "secretKey": "test"}], "actions": ["Admin"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        (directory / "credentials").write_text("aws_access_key_id=test\naws_secret_access_key=test\n")
        self.start_process()

    def start_process(self):
        ports = [f"-{option}={self.base_port + index}" for index, option in enumerate(PORT_OPTIONS)]
        command = ["weed", *WEED_ARGUMENTS.split(), *ports, f"-s3.ip.bind={self.s3_host}"]
        with (self.directory / "weed.log").open("a") as log:
            self.process = subprocess.Popen(command, cwd=self.directory, stderr=log)
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not self.is_ready():
            if time.monotonic() > deadline:
                self.kill_process()
                raise SystemExit(f"SeaweedFS did not start within {START_TIMEOUT_SECONDS} s")
            time.sleep(0.2)

    def is_ready(self):
        """The S3 port opens before a volume accepts writes, so this also writes through the filer."""
        filer = http.client.HTTPConnection("127.0.0.1", self.base_port + PORT_OPTIONS.index("filer.port"), timeout=5)
        try:
            socket.create_connection((self.s3_host, self.base_port)).close()
            filer.request("PUT", "/buckets/runflat/ready", bytes(1 << 16))
            return filer.getresponse().status == http.HTTPStatus.CREATED
        except OSError:
            return False
        finally:
            filer.close()

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def list_settings(self, endpoint_port=None):
        return [
            "remote.storage.url=s3://runflat",
            f"remote.storage.endpoint=http://{self.s3_host}:{endpoint_port or self.base_port}",
            f"remote.storage.credentials.file={self.directory.resolve() / 'credentials'}",
        ]
