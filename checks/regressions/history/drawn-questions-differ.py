#!/usr/bin/python3
"""A short run of checks/history/drawn-questions.py, with a fixed seed."""
import os, sys
from pathlib import Path

os.execv(sys.executable, [sys.executable, "-B", str(Path(__file__).resolve().parents[2] / "history/drawn-questions.py"), "200", "0"])
