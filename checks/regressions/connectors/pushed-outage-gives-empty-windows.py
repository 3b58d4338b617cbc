#!/usr/bin/python3
"""A short run of the campaign for the agent's inputs: three senders push samples through drawn faults, which include a pause of 15 s."""
import os, sys

os.execv(sys.executable, [sys.executable, "-B", "checks/campaigns/agent-inputs.py", "pushed", "2", "2"])
