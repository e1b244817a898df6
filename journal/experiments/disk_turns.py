"""A log's sync latency while three nodes write the files of one roll. Give it a folder. See ../one-copy.md."""
import os,time,mmap,sys,multiprocessing as mp
os.chdir(sys.argv[1])
def bg(name,direct,piece,sync,size,lock,pause):
    b=mmap.mmap(-1,piece); b.write(os.urandom(piece))
    fd=os.open(name,os.O_CREAT|os.O_WRONLY|(os.O_DIRECT if direct else 0))
    for i in range(size//piece):
        if direct:
            if lock: lock.acquire()
            os.write(fd,b)
            if lock: lock.release()
            time.sleep(pause)
        else:
            os.write(fd,b)
            if (i+1)*piece%sync==0:
                if lock: lock.acquire()
                os.fdatasync(fd)
                if lock: lock.release()
                time.sleep(pause)
    os.fdatasync(fd); os.close(fd)
def run(label,piece,sync,locked,pause=0):
  out=[]
  for rep in range(3):
    locks=[mp.Lock() if locked else None for _ in range(3)]
    ps=[mp.Process(target=bg,args=(f'bg{n}{k}',k in(1,2),piece if k in(1,2) else 128<<10,sync,(32 if k<3 else 6)<<20,locks[n],pause)) for n in range(3) for k in range(6)]
    b=mmap.mmap(-1,32768); fd=os.open('lg',os.O_CREAT|os.O_WRONLY|os.O_DIRECT|os.O_TRUNC); L=[]; t0=time.time()
    for p in ps:p.start()
    while any(p.is_alive() for p in ps):
        t=time.time(); os.write(fd,b); os.fdatasync(fd); L.append((time.time()-t)*1e3); time.sleep(.002)
    L.sort(); out.append('%.2fs p50 %.1f max %.0f'%(time.time()-t0,L[len(L)//2],L[-1])); os.system('rm -f bg?? lg'); time.sleep(1)
  print(label,out,flush=True)
run('now',1<<20,4<<20,False); run('1M sync',1<<20,1<<20,False); run('locked',1<<20,1<<20,True); run('locked 512k',512<<10,512<<10,True);run('paced',512<<10,1<<20,False,.01)
