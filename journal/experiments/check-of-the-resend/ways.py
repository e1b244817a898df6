"""One lost history of random stories and held clicks is resent in several ways, each from the same copy. SEED LOST_HOURS WINNING_HOURS RESEND_HOUR WAYS"""
from lib import *
import lib,random,re,collections
random.seed(int(sys.argv[1])); SPAN,WIN,AT=map(eval,sys.argv[2:5]); F=sys.argv[5]
PRE=[-30,-3]; plans={}; N=5
for _ in range(4000):
    ops=[];ev=[]
    for t in sorted(random.choices(SPAN*3+PRE+WIN*2,k=random.choice([2,3,3,4,5]))):
        k=random.choice('ccccccvvvvrrfb'); adv=random.choice([1,1,1,1,2])
        if k=='c':
            ok=[e for e in ev if t-e<24 and e<=t]
            e=random.choice(ok) if ok and random.random()<.5 else t-random.choice([0,0,6,20,23,25]); ev.append(e)
        elif k=='b': e=t-random.choice([2,30,60]); ev.append(e)
        elif k=='v':
            e=random.choice(ev+[t]) if random.random()<.5 else None
            adv=random.choice([None,None,None,1,2])
            if e is not None: ev.append(e)
        else: e=adv=None
        ops.append((t,k,e,adv,random.choice('vvw') if k in'vrf' else ''))
    plans[len(plans)+1]=ops
S=SPAN[0]; W=WIN[0]; c=(S,'c',S,1,''); v=lambda t,e=None,k='v':(t,k,e,None,'v')
PLAIN=[[c],[c,c,c],[c,v(S)],[c,v(S,S)],[c,v(S),v(S,k='r')],[c,v(W,S)],[c,v(S),v(W,k='r')],[c,v(S),v(W,k='f')],[c,v(S),v(W)],[v(S),c],[(-3,'c',-3,1,''),v(S)],[(S,'b',-60,1,''),v(S,-60)]]
for p in PLAIN: plans[len(plans)+1]=p
def counts(C):
    C.clock(C.now+1000); r=collections.defaultdict(lambda:[0,0])
    for adv in(1,2):
        for a in C.pages(f'/v1/advertisers/{adv}/ads?from={T0-20*DAY}&to={T0+20*DAY}','ads',1000): r[int(a['ad_id'])][adv-1]=a['clicks']
    return r
def play(C,ts):
    for t in ts:
        for n in range(N):
          C.clock(T0+int(t*HOUR)+10*n+10)
          for kinds,path in(('c','/v1/clicks'),('b','/v1/backfill?name=x'),('vrf','/v1/verdicts')):
            rows=[]
            for a,p in plans.items():
                if n<len(p) and p[n][0]==t and p[n][1] in kinds:
                    _,k,e,adv,vid=p[n]
                    if k in'cb': rows.append({'click_id':f'i{a}_','advertiser_id':adv,'ad_id':a,'event_time':T0+int(e*HOUR),'cost_micros':1000000})
                    else: rows.append({'verdict_id':vid,'click_id':f'i{a}_','action':dict(v='void',r='retract',f='retract_if_found')[k],'reason':'x','advertiser_id':adv,'event_time':None if e is None else T0+int(e*HOUR)})
            if rows:
                for _ in range(30):
                    s,b=C.call(2 if C.n>1 else 1,'POST',path,rows,timeout=30)
                    if s not in(-1,0,429,503): break
                    say('again',t,path,s); time.sleep(1)
                if s not in(200,422): say(t,path,s,str(b)[:160])
READ=[0,set()]
def cmp(C,what,seen=set()):
    after=counts(C); listed={int(x) for l in C.log(1)[READ[0]:].splitlines() if 'unclear' in l for x in re.findall(r'\bi(\d+)_',l)}
    READ[0]=len(C.log(1)); say('no longer listed',[(plans[a],want[a],after[a]) for a in READ[1]-listed][:6]); READ[1]=listed
    bad=sorted((len(p),a) for a,p in plans.items() if want[a]!=after[a] and a not in listed)
    other=[a for _,a in bad if sum(want[a])==sum(after[a])]; silent=[a for _,a in bad if a not in other]
    say(what,'listed',len(listed),'plain listed',[plans[a] for a in listed if a>4000],'silent',len(silent),'other advertiser',len(other))
    for a in [a for a in silent if a not in seen][:18]+[a for a in other if a not in seen][:2]: print(' ',a,plans[a],'want',want[a],'got',after[a],flush=True)
    seen.update(silent+other)
SET={'shards':1,'ledger.shards':1}
def fill(C):
    for k in range(8): C.must('POST','/v1/clicks',clicks('held-%d-%s'%(k,'x'*40),10000,T0,advertiser=3,ad=k+1),nodes=[2],parse=False)
with Cluster(1,T0-31*HOUR,SET) as C: play(C,PRE+SPAN+WIN); want=counts(C); say('reference',sum(map(sum,want.values())))
with Cluster(3,T0-31*HOUR,SET) as C:
    play(C,PRE); C.begin_history_to_lose(); play(C,SPAN[:1]); fill(C); play(C,SPAN[1:-1]); fill(C); play(C,SPAN[-1:])
    C.lose_history(); play(C,WIN); C.clock(T0+int(AT*HOUR)); C.bring_back()
    wait(lambda:(C.get('/v1/set-aside')['nodes'][0]['report'] or {}).get('items'),60)
    [C.kill(i) for i in C.ids]; [C.copy(i,'lost') for i in C.ids]; shutil.copytree(C.tmp+'/run',C.tmp+'/run-lost'); first=None
    def begun(): return wait(lambda:C.counted(3)>0,100,.1)
    def kill(): begun(); say('killing node 1 at',C.counted(3)); C.kill(1); C.start(1)
    def pause(i,s): begun(); i=i or int(C.leaders()['click-0']); say('pausing',i,'at',C.counted(3)); C.signal(i,signal.SIGSTOP); time.sleep(s); C.signal(i,signal.SIGCONT)
    for way in F.split(','):
        say('=====',way); [C.kill(i) for i in C.ids]; [C.put_back(i,'lost') for i in C.ids]
        shutil.rmtree(C.tmp+'/run'); shutil.copytree(C.tmp+'/run-lost',C.tmp+'/run')
        C.set(1,'memory.heap','1g' if way=='roomy' else '192m')
        if way=='two': shutil.copytree(C.dir+'/node-1/data/click-0/log.aside',C.dir+'/node-3/data/click-0/log.aside',dirs_exist_ok=True)
        C.restart(C.ids); C.clock(T0+int(AT*HOUR)); READ[:]=len(C.log(1)),set()
        fault=threading.Thread(target={'kill':kill,'pause':lambda:pause(1,15),'leader':lambda:pause(0,20)}.get(way,int)); fault.start()
        say('begins; leader',C.leaders()['click-0']); C.operator('set-aside','resend'); fault.join(); C.ready()
        if way=='kill': C.operator('set-aside','resend')
        cmp(C,way); got=counts(C),READ[1]; first=first or got
        differ=[a for a in plans if got[0][a]!=first[0][a] or (a in got[1])!=(a in first[1])]
        say('held clicks',C.counted(3),'of 80000; unlike the first way:',len(differ),[(plans[a],want[a],first[0][a],got[0][a],a in got[1]) for a in differ[:5]])
