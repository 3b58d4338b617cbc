"""Real nodes, clients and servers on loopback ports. Import it from a checkout's root: it moves to a scratch folder."""
import collections, glob, http.client, json, os, random, shutil, signal, socket, struct, subprocess, sys, threading, time

from .script import *
from .clients import *
from .cluster import *
from .servers import *
