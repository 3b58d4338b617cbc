"""A script's life: its folder, ports and processes, and the verdict that ends it."""
import atexit, glob, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback

HOME, CONTROL = os.getcwd(), "--control" in sys.argv
BRAID = HOME + "/bin/braid"
FIRST_PORT = int(os.environ.get("FIRST_PORT", 21100))
TOOL = "-Xmx256m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 "
WORK = tempfile.mkdtemp(prefix="braid-rig-")
os.chmod(WORK, 0o755)
os.chdir(WORK)
port = iter(range(FIRST_PORT, 65536)).__next__
at_end = []


class _Verdict(BaseException):
    pass


def verdict(status, words):
    """Ends the script: with 1 if the bug shows, 0 if it doesn't, and 2 if the run says nothing."""
    if threading.current_thread() is threading.main_thread():
        raise _Verdict(status, words)
    _end(status, words)


def bug(words):
    verdict(1, words)


def fine(words):
    verdict(0, words)


def unclear(words):
    verdict(2, words)


def conclude(wrong):
    verdict(int(bool(wrong)), wrong or "nothing was wrong")


def need(held, what):
    return held or unclear(what)


def _end(status, words):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    threading.excepthook = lambda _: None
    for stop in reversed(at_end):
        stop()
    for path in filter(os.path.ismount, glob.glob(WORK + "/*")):
        subprocess.run(["umount", path])
    if os.environ.get("KEEP"):
        say("the files are in", WORK)
    else:
        shutil.rmtree(WORK, ignore_errors=True)
    print(("FINE: ", "BUG: ", "UNCLEAR: ")[status] + str(words), flush=True)
    os._exit(status)


def _uncaught(_, error, __):
    if isinstance(error, _Verdict):
        _end(*error.args)
    traceback.print_exception(error)
    _end(2, f"the script failed: {error!r}")


sys.excepthook = _uncaught
atexit.register(_end, 2, "the script gave no verdict")
signal.signal(signal.SIGTERM, lambda *_: unclear("it was stopped"))


def now():
    return int(time.time() * 1000)


def this_window():
    return now() // 1000


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


def text_of(path):
    return open(path, errors="replace").read()


def eventually(condition, seconds=60, gap=0.2):
    end = time.time() + seconds
    while time.time() < end:
        if result := condition():
            return result
        time.sleep(gap)


def spawn(job, *arguments):
    thread = threading.Thread(target=job, args=arguments, daemon=True)
    thread.start()
    return thread


def in_background(step, pause):
    def repeat():
        while True:
            step()
            time.sleep(pause)

    spawn(repeat)


def launch(words, log, env={}, **more):
    """Starts a process that ends with the script."""
    process = subprocess.Popen(words, stdout=open(log, "a"), stderr=subprocess.STDOUT, env={**os.environ, **env},
                               start_new_session=True, **{"stdin": subprocess.DEVNULL, **more})
    process.log = log
    at_end.append(lambda: kill(process))
    return process


def kill(process, how=signal.SIGKILL):
    if process.poll() is None:
        os.killpg(process.pid, how)
        process.wait()


def braid(*words, text=None, home=HOME, timeout=None):
    try:
        return subprocess.run([home + "/bin/braid", *words], capture_output=True, text=True, input=text, timeout=timeout,
                              env={**os.environ, "BRAID_JAVA_OPTS": "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"})
    except subprocess.TimeoutExpired as late:
        return subprocess.CompletedProcess(words, 124, (late.stdout or b"").decode(), "timed out")


def tool(log, *words, java="", **more):
    return launch([BRAID, *words], log, {"BRAID_JAVA_OPTS": TOOL + java}, **more)


def own_network():
    """Starts the script again in a network namespace of its own, where it may set firewall rules."""
    if os.environ.get("IN_OWN_NETWORK") != "1":
        os.environ["IN_OWN_NETWORK"] = "1"
        os.chdir(HOME)
        shutil.rmtree(WORK)
        os.execvp("unshare", ["unshare", "-nm" if os.getuid() == 0 else "-rnm", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
