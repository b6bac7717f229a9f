"""Turns a snapshot into the directory that it describes, as if the cluster had stopped a moment ago."""

import base64
import contextlib
import datetime
import json
import os
import socket
import sqlite3
import subprocess
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

import msgspec
import xxhash
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from privmm.deploy.ports import PortReserver
from privmm.runtime import die_with_parent

PEM = serialization.Encoding.PEM
LEASE_TTL_S = 4
SNAPSHOT_NAMES = [f"v{version}/{store}" for version in range(1, 9) for store in ("sqlite", "etcd")]


class Snapshot:
    def __init__(self, name):
        header, *lines = map(json.loads, (Path(__file__).parent / f"{name}.jsonl").read_text().splitlines())
        self.name, self.version = name, int(name[1])
        self.files = [line for line in lines if "path" in line]
        self._etcd_records = [line for line in lines if "key" in line]
        self._age_s = round(time.time() - header["captured_at"])
        self._keys = defaultdict(lambda: ec.generate_private_key(ec.SECP256R1()))
        """By the subject of a certificate."""
        self._certificates = {}
        """By the stored text. An ECDSA signature is random, and copies of a certificate must be equal."""

    def restore_directory(self, directory):
        for file in self.files:
            path = directory / file["path"]
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            if "schema" in file:
                self._write_database(path, file["schema"], dict(file["tables"]))
            elif path.suffix == ".pem":
                self._write_certificate(path, file["text"])
            elif "text" in file:
                text = file["text"].replace("$host", socket.gethostname())
                path.write_bytes(text.replace("$directory", str(directory.resolve())).encode())
            else:
                path.write_bytes(base64.b64decode(file["base64"]))
            path.chmod(int(file["mode"], 8))
            if "mtime_ns" in file:
                os.utime(path, ns=(file["mtime_ns"],) * 2)
        if self._etcd_records:
            self._write_etcd_logs(sorted(directory.glob("cluster/coordinators/*/data/etcd/data-*")))

    def _restore_value(self, value, field=""):
        if isinstance(value, list):
            return [self._restore_value(item) for item in value]
        if not isinstance(value, dict):
            is_time = isinstance(value, float) and (field.endswith("_at") or field == "priority")
            return value + self._age_s if is_time else value
        if "$hex" in value:
            return bytes.fromhex(value["$hex"])
        if "$record" in value:
            return msgspec.msgpack.encode(self._restore_value(value["$record"]))
        return {key: self._restore_value(item, key) for key, item in value.items()}

    def _write_database(self, path, schema, tables):
        if point_count := tables.pop("point_count", 0):
            holder_counts = dict(tables["points"])
            tables["points"] = [[point, holder_counts.get(point, 0)] for point in range(1, point_count + 1)]
        with contextlib.closing(sqlite3.connect(path)) as connection, connection:
            connection.executescript(";".join(schema))
            for table, rows in tables.items():
                columns = [row[1] for row in connection.execute(f"PRAGMA table_info({table})")]
                values = [list(map(self._restore_value, row, columns)) for row in rows]
                for row in values if table == "entries" else ():
                    row[1] = update_checksum(*row[:2])
                connection.executemany(
                    f"INSERT INTO {table} VALUES ({', '.join('?' * len(columns))})", values
                )

    def _write_certificate(self, path, text):
        """Keep the names, serial number, lifetime and extensions, and use new keys."""
        old = x509.load_pem_x509_certificate(text.encode())
        age = datetime.timedelta(seconds=self._age_s)
        key, issuer_key = self._keys[old.subject], self._keys[old.issuer]
        builder = x509.CertificateBuilder(
            old.issuer,
            old.subject,
            key.public_key(),
            old.serial_number,
            old.not_valid_before_utc + age,
            old.not_valid_after_utc + age,
        )
        key_ids = (
            x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()),
        )
        for extension in old.extensions:
            value = next((item for item in key_ids if item.oid == extension.oid), extension.value)
            builder = builder.add_extension(value, extension.critical)
        certificate = self._certificates.setdefault(text, builder.sign(issuer_key, hashes.SHA256()))
        path.write_bytes(certificate.public_bytes(PEM))
        if path.name != "ca.pem" or path.parent.name.endswith("authority"):
            key_path = path.with_name("key.pem" if path.stem == "certificate" else f"{path.stem}-key.pem")
            key_path.touch(0o600)
            key_path.write_bytes(
                key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
            )

    def _write_etcd_logs(self, data_directories):
        """Have plain etcd members store the records, and kill them, as the end of a LocalCluster does."""
        with contextlib.ExitStack() as stack:
            ports = stack.enter_context(contextlib.closing(PortReserver()))
            members = {path.parents[2].name: (path, ports.reserve_ports(2)) for path in data_directories}
            peer_urls = {name: f"http://127.0.0.1:{port + 1}" for name, (_, port) in members.items()}
            for name, (path, port) in members.items():
                url = f"http://127.0.0.1:{port}"
                command = [
                    "etcd",
                    f"--name={name}",
                    f"--data-dir={path}",
                    "--logger=zap",
                    "--log-level=fatal",
                ]
                command += [f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
                command += [
                    f"--{kind}-peer-urls={peer_urls[name]}" for kind in ("listen", "initial-advertise")
                ]
                command.append("--initial-cluster=" + ",".join(map("=".join, peer_urls.items())))
                stack.callback(
                    stack.enter_context(subprocess.Popen(command, preexec_fn=die_with_parent)).kill
                )
            for record in sorted(self._etcd_records, key=lambda record: record["is_leased"]):
                value = self._restore_value(record["value"])
                if not isinstance(value, bytes):
                    value = b"" if value is None else msgspec.msgpack.encode(value)
                request = {"key": record["key"].encode(), "value": update_checksum(record["key"], value)}
                if record["is_leased"]:
                    request["lease"] = post_to_etcd(f"{url}/v3/lease/grant", {"TTL": LEASE_TTL_S})["ID"]
                post_to_etcd(f"{url}/v3/kv/put", request)


def update_checksum(key, value):
    """Compute a record's checksum as version 0.3.0 did, since its times have changed."""
    if not isinstance(value, bytes) or not value[:-8].endswith(b"\xa8checksum\xc4\x08"):
        return value
    return value[:-8] + xxhash.xxh3_64_digest(value[:-8], seed=xxhash.xxh3_64_intdigest(key.encode()))


def post_to_etcd(url, body):
    opener, deadline = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.monotonic() + 60
    while True:
        try:
            with opener.open(url, msgspec.json.encode(body), timeout=10) as response:
                return json.load(response)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)
