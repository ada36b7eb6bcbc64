"""Compiles the project and locates its sources and classes, for the scripts in this directory."""

import functools
import os
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
JVM_OPTIONS = ["--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-XX:+UseSerialGC"]


@functools.cache
def find_jdk_tool(name):
    java_home = subprocess.check_output([ROOT / "bin/runflat", "--print-java-home"], text=True).strip()
    return Path(java_home, "bin", name)


def compile_project():
    command = ["mvn", "--batch-mode", "--quiet", "--activate-profiles=tools", "--projects=simulator,cli", "--also-make"]
    subprocess.run([*command, "process-test-classes"], cwd=ROOT, check=True)


def find_source(name, source_set):
    """Returns the only file of source_set (main or test) whose path ends with name, such as log/LogState."""
    paths = list(ROOT.glob(f"*/src/{source_set}/java/**/{name}.java"))
    if len(paths) != 1:
        raise SystemExit(f"Expected one {source_set} source named {name}, found {len(paths)}")
    return paths[0]


def get_module(source):
    return source.relative_to(ROOT).parts[0]


def read_class_name(source):
    return re.search(r"^package (.*);", source.read_text(), re.MULTILINE)[1] + "." + source.stem


def read_class_path(module):
    target = ROOT / module / "target"
    dependencies = (target / "test-class-path.txt").read_text()
    return os.pathsep.join([str(target / "test-classes"), str(target / "classes"), dependencies])
