#!/usr/bin/env python3
# Reads the progress of `clickledger bench`, and at each steady line gives the nodes' background and compiler threads the next of the named policies.
import ctypes,struct,sys,glob,re,collections,statistics
libc=ctypes.CDLL(None)
V={'plain':(0,0,0),'nice10':(0,10,0),'idle':(5,0,0),'slice':(0,0,10**8),'slice5':(0,5,10**8),'slice10':(0,10,10**8)}
def apply(v):
    p,n,s=V[v]
    for c in glob.glob('/proc/[0-9]*/cmdline'):
        try:
            if b'Main\0node\0' not in open(c,'rb').read(): continue
            for t in glob.glob(c[:-7]+'task/*'):
                if re.match('background|C[12] Comp',open(t+'/comm').read()):
                    assert libc.syscall(314,int(t.split('/')[-1]),struct.pack('IIQiIQQQ',48,p,0,n,0,s,0,0),0)==0
        except (OSError,AssertionError): pass
vs=sys.argv[1:]; v=None; by=collections.defaultdict(list); k=-1
for line in sys.stdin:
    m=re.search(r'steady .*p99 +([\d,]+) ms',line)
    if m:
        if v: by[v].append(int(m[1].replace(',','')))
        k+=1; v=vs[k%len(vs)]; apply(v)
    if line.startswith('{'): print(line[:300])
for v,x in by.items(): print(v,statistics.median(x),x)
