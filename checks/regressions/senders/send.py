import os
from rig import *
import http.server, collections
ports(12200); OLD=os.environ["RELEASE_0_3"]+"/bin/braid"
posts=[]
class H(http.server.BaseHTTPRequestHandler):
    def do_POST(s):
        posts.append((time.time(), json.loads(s.rfile.read(int(s.headers["Content-Length"]))))); s.send_response(200); s.send_header("Content-Length","0"); s.end_headers()
    def log_message(*a): pass
am=port(); threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1",am),H).serve_forever,daemon=True).start()
c = Cluster("""CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE STREAM n (ts TIMESTAMP NOT NULL, i BIGINT, d DECIMAL(18,6), f DOUBLE, t TIMESTAMP, x VARCHAR);
CREATE QUERY q AS SELECT v FROM s; CREATE QUERY nums AS SELECT * FROM n; CREATE QUERY minute AS SELECT 'a' AS l, COUNT(*) AS c FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY window_start, window_end HAVING COUNT(*)>0;""", ["s","n"], alertmanager={"urls":[f"http://127.0.0.1:{am}"],"queries":["minute"]})
first=int(time.time())
def agent(name, home=BRAID, extra=(), env={}, pre=()):
    return spawn([*pre, home,"agent","--format","jsonl","--stream","s","--columns","ts TIMESTAMP, v BIGINT","--source",name,"--spool","spool","--to",c.urls(),*extra],name+".log",{"BRAID_JAVA_OPTS":"-Xmx96m -XX:TieredStopAtLevel=1",**env},stdin=subprocess.PIPE,text=True)
open("slow.c","w").write('#define _GNU_SOURCE\n#include <unistd.h>\n#include <sys/syscall.h>\nint fsync(int f){sleep(2);return syscall(SYS_fsync,f);} int fdatasync(int f){sleep(2);return syscall(SYS_fdatasync,f);}')
subprocess.run("cc -shared -fPIC -o slow.so slow.c",shell=True,check=True)
A={"old":agent("old",OLD),"frozen":agent("frozen"),"slow":agent("slow",env={"LD_PRELOAD":WORK+"/slow.so"},pre=["taskset","-c","7"]),"killed":agent("killed",extra=["--site","ams"])}
for k in range(3): A[f"py{k}"]=spawn([sys.executable,HOME+"/examples/probe.py",f"py{k}","s",*c.urls().split(",")],f"py{k}.log",stdin=subprocess.PIPE,text=True)
time.sleep(16); sent={}; quiet=set(); cnt=[0]
def feed():
    for n,a in list(A.items()):
        if n not in quiet:
            cnt[0]+=1; a.stdin.write('{"v":%d}\n'%cnt[0]); a.stdin.flush(); sent[cnt[0]]=(n,time.time())
in_background(feed,.1); time.sleep(3)
lines=['{"i":1e3}','{"i":1.0}','{"i":1.5e1}','{"i":100e-2}','{"d":1e-7}','{"d":0e-10}','{"d":1.5e3}','{"d":0.12345678}','{"f":1e-30}','{"f":-0.0}','{"f":0e15}','{"t":1.8e12}','{"t":1800000000000.0}','{"x":1.10}','{"f":1e400}','{"i":1e19}','{"d":1e19}','{"i":0e19}','{"t":"9999-12-31T00:00:00Z"}','{"t":"1970-02-01T00:00:00Z"}']
for home in (HOME,os.environ["RELEASE_0_3"]):
    t=int(time.time()); r=subprocess.run([sys.executable,home+"/examples/probe.py","nums"+str(t),"n",*c.urls().split(",")],input="\n".join(lines)+"\n",text=True,capture_output=True); say(home,r.returncode,r.stderr[:1500])
    say([{k:v for k,v in x.items() if v is not None and k in "idftx"} for e in c.windows("ams-1","nums",t,int(time.time()),parse_float=str).values() for x in e["rows"]]); time.sleep(1)
os.killpg(A["frozen"].pid,signal.SIGSTOP); fr=time.time(); quiet.add("frozen")
for _ in range(3):
    for n in c.nodes[:2]: c.processes[n].send_signal(signal.SIGSTOP)
    time.sleep(.7)
    for n in c.nodes[:2]: c.processes[n].send_signal(signal.SIGCONT)
    time.sleep(4)
for n in c.nodes: c.kill(n)
time.sleep(5); quiet|={"old","killed"}; time.sleep(1); kill(A["old"]); kill(A["killed"]); say("spools",{d:len(os.listdir("spool/"+d)) for d in os.listdir("spool") if d[0]!="."})
A["old"]=agent("old",extra=["--site","ams"]); A["killed"]=agent("killed")
for n in c.nodes: c.start(n)
c.ready(*c.nodes); time.sleep(3); quiet-={"old","killed"}
time.sleep(max(0,fr+66-time.time())); quiet.discard("frozen"); time.sleep(.3); os.killpg(A["frozen"].pid,signal.SIGCONT); time.sleep(6)
quiet|=set(A); time.sleep(1)
for n,a in A.items(): a.stdin.close()
for n,a in A.items(): say(n,a.wait(),text_of(n+".log")[-500:])
got=collections.defaultdict(list)
for w,e in c.windows("ams-1","q",first,int(time.time())).items():
    for r in e["rows"]: got[r["v"]].append(w)
bad=collections.defaultdict(list)
for v,(n,t) in sent.items():
    if len(got[v])!=1 or abs(got[v][0]-t)>2.5: bad[n].append((round(t-fr,1),got[v]))
say(len(sent),{n:(len(b),b[:3],b[-1]) for n,b in bad.items()})
say([(time.strftime("%T",time.gmtime(t)),a["startsAt"][11:19],a["endsAt"][11:19]) for t,p in posts for a in p])
verdict(0,"see above")
