#!/usr/bin/env python3
"""Installs this checkout's release in DIR/braid, and stages two later ones there, as an operator would. It takes about five minutes.

  9.0.1  has the same numbers.
  9.1.0  has a new protocol, encoding and stored format: other bytes in messages, frames and the catalog's vote, and a new plan for every query.

Usage: checks/upgrades/releases.py DIR. Then start nodes with DIR/braid/bin/braid."""
import concurrent.futures, glob, os, re, shutil, subprocess, sys

ROOT = os.path.abspath(os.path.dirname(__file__) + "/../..")
SAME, NEXT = "9.0.1", "9.1.0"
raised = lambda match: match[1] + str(int(match[2]) + 1)

# What such a release must do itself: it reads the frames that are stored, runs the stored plans until their versions end, and converts.
NEXT_EDITS = [
    ("Formats", r"(int (?:PROTOCOL|ENCODING|STORAGE) = )(\d+)", raised),
    ("ControlChannel", r"(int FORMAT = )(\d+)", raised),
    ("CatalogAcceptor", r"(int FORMAT = )(\d+)", raised),
    ("CatalogConversion", r"u8\(voteFormat\)", "u8(voteFormat + 1)"),
    ("Engine", r"!= Formats.ENCODING", "> Formats.ENCODING"),
    ("FrameReader", r"!= Formats.ENCODING", "> Formats.ENCODING"),
    ("Snapshots", r"Formats.ENCODING", "Formats.ENCODING - 1"),
    ("PaneSet", r"Formats.ENCODING", "Formats.ENCODING - 1"),
]


def edit(path, pattern, replacement):
    text, count = re.subn(pattern, replacement, open(path).read())
    assert count, f"{path} no longer has {pattern}"
    open(path, "w").write(text)


def release(directory, version, edits):
    """The tar file of a copy of the checkout, with these changes."""
    tree = f"{directory}/source-{version or 'own'}"
    files = subprocess.check_output(["git", "ls-files", "-zco", "--exclude-standard"], cwd=ROOT, text=True).split("\0")
    for name in filter(lambda name: os.path.isfile(f"{ROOT}/{name}") and not name.startswith("experiments/"), files):
        os.makedirs(os.path.dirname(f"{tree}/{name}"), exist_ok=True)
        shutil.copy(f"{ROOT}/{name}", f"{tree}/{name}")
    source = lambda name: glob.glob(f"{tree}/modules/*/src/main/**/{name}.java", recursive=True)[0]
    own = re.search(r'VERSION = "(.*)"', open(source("Release")).read())[1]
    if version:
        edit(source("Release"), re.escape(own), version)
        for pom in glob.glob(f"{tree}/pom.xml") + glob.glob(f"{tree}/modules/*/pom.xml"):
            edit(pom, f"<version>{re.escape(own)}</version>", f"<version>{version}</version>")
    for name, pattern, replacement in edits:
        edit(source(name), pattern, replacement)
    archive = shutil.move(subprocess.check_output([tree + "/bin/braid", "release"], text=True).strip(), directory)
    shutil.rmtree(tree)
    return archive


def install(directory):
    """Returns the installed release's home. A release that is there already is kept."""
    directory = os.path.abspath(directory)
    home = directory + "/braid"
    homes = {None: home, SAME: f"{home}/releases/braid-{SAME}", NEXT: f"{home}/releases/braid-{NEXT}"}

    def unpack(version):
        archive = release(directory, version, NEXT_EDITS if version == NEXT else [])
        os.makedirs(homes[version], exist_ok=True)
        subprocess.check_call(["tar", "-C", homes[version], "--strip-components=1", "-xzf", archive])
        os.remove(archive)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(unpack, [version for version in homes if not os.path.exists(homes[version] + "/lib")]))
    for each in homes.values():
        subprocess.check_call([each + "/bin/braid", "build"])
    return home


if __name__ == "__main__":
    print(install(sys.argv[1]) if len(sys.argv) == 2 else __doc__)
