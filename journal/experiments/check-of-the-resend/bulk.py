"""Plain clicks in bulk, with voids. COUNT k also kills the leader during the resend."""
from lib import *
N=int(sys.argv[1]); F=sys.argv[2]
with Cluster(3,T0,{'shards':1,'ledger.shards':1}) as C:
    C.now=T0; post=lambda p,r:C.must('POST',p,r,nodes=[2],parse=False)
    for k in range(N//5000): post('/v1/clicks',clicks(f'k{k}',5000,T0,ad=k+1))
    C.begin_history_to_lose(); C.clock(T0+HOUR)
    for k in range(N//5000):
        if k==N//10000: C.clock(T0+15*HOUR)
        post('/v1/clicks',clicks(f'p{k}',5000,C.now,ad=k+1))
        if k%4==0: post('/v1/clicks',clicks(f'p{k}',5000,C.now,ad=k+1))
    for k in range(N//5000): post('/v1/verdicts',[dict(verdict_id='v',click_id=f'{p}{k}-{j}',action='void') for j in range(100) for p in 'pk'])
    C.clock(C.now+10)
    for k in range(N//5000): post('/v1/verdicts',[dict(verdict_id='v',click_id=f'p{k}-{j}',action='retract') for j in range(20)])
    for k in range(N//50000): post('/v1/backfill?name=b',clicks(f'b{k}',2000,T0-5*DAY))
    for k in range(300): post('/v1/clicks',clicks('hot',50,C.now,ad=9999)*10)
    C.clock(C.now+1000); want=C.counted(1),C.counted(2); say('want',want)
    C.lose_history(); C.clock(T0+30*HOUR); post('/v1/clicks',clicks('p%d'%(N//5000-1),2500,T0+15*HOUR,ad=N//5000)); C.bring_back(); time.sleep(3); C.operator('set-aside','list')
    if 'k' in F:
        def chaos():
            wait(lambda:C.counted(1)>N*1.3,200,.5); i=int(C.leaders()['click-0']); say('kill',i,C.counted(1)); C.kill(i); C.start(i)
        t=threading.Thread(target=chaos); t.start()
    C.operator('set-aside','resend')
    if 'k' in F: t.join(); C.ready()
    C.clock(C.now+1000); say('got',C.counted(1),C.counted(2))
    C.operator('set-aside','resend'); C.clock(C.now+1000); say('got',C.counted(1),C.counted(2),'want',want)
