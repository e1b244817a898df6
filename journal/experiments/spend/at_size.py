"""Three local nodes and the steps of Readers.java.   at_size.py PORT NODES_CORES READERS_CORES 'LOAD_OPTIONS' STEP...

Run it in a built checkout, with JAVA_HOME set. With options, `clickledger load` sends beside the steps. $JFR names a folder for the nodes' profiles.
"""
import os, shutil, subprocess, sys, tempfile

os.environ["CLICKLEDGER_JAVA_OPTIONS"] = "-XX:-UseDynamicNumberOfCompilerThreads"
port, nodes, readers, load, *steps = sys.argv[1:]
folder, sender = tempfile.mkdtemp(), None
cluster, quiet = folder + "/c", dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
jcmd = lambda *words: [subprocess.run([os.environ["JAVA_HOME"] + "/bin/jcmd", open(f"{cluster}/node-{n}/pid").read().split()[0], *words], **quiet) for n in (1,)]
try:
    subprocess.run(["taskset", "-c", nodes, "./clickledger", "local", "up", "--dir", cluster, "--port", port, "--set", "purpose=test", "--set", "ledger.shards=12",
                    "--set", "memory.heap=" + os.getenv("HEAP", "4g"), "--set", "memory.ids=" + os.getenv("IDS", "1g")], check=True, stdout=subprocess.DEVNULL)
    if "JFR" in os.environ:
        jcmd("JFR.start", "settings=profile", "name=it")
    if load:
        sender = subprocess.Popen(["taskset", "-c", readers, "./clickledger", "load", "--dir", cluster, "--scale", "1", "--seed", "1", "--duration", "10m", *load.split()],
                                  stdout=open(folder + "/load", "w"), stderr=subprocess.STDOUT)
    subprocess.run(["taskset", "-c", readers, os.environ["JAVA_HOME"] + "/bin/java", "-Xms1g", "-XX:+UseParallelGC", *os.getenv("READER_OPTIONS", "").split(),
                    "-cp", open("release/target/classpath").read().strip(), os.path.dirname(os.path.abspath(__file__)) + "/Readers.java", cluster, port, *steps],
                   timeout=int(os.getenv("SECONDS_AT_MOST", "600")))
    if "JFR" in os.environ:
        jcmd("JFR.dump", "name=it", f"filename={os.environ['JFR']}/node.jfr")
finally:
    if sender:
        sender.kill()
        print("load:", " ".join(open(folder + "/load").read().splitlines()[-1].split())[:150])
    subprocess.run(["./clickledger", "local", "down", "--dir", cluster], **quiet)
    shutil.rmtree(folder)
