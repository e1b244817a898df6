"""Random stories that go on in the winning history, compared with a cluster that lost nothing. SEED LOST_HOURS WINNING_HOURS RESEND_HOUR FLAGS"""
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
with Cluster(1,T0-31*HOUR,SET) as C: play(C,PRE+SPAN+WIN); want=counts(C); say('reference',sum(map(sum,want.values())))
NEW=lib.CLI
if 'o' in F: lib.CLI=os.environ['PREVIOUS']
with Cluster(3,T0-31*HOUR,SET) as C:
    play(C,PRE); C.begin_history_to_lose(); play(C,SPAN); say('losing')
    C.lose_history(); play(C,WIN); C.clock(T0+int(AT*HOUR)); C.bring_back(); time.sleep(3)
    if 'o' in F:
        lib.CLI=NEW; C.kill(1); C.start(1); C.ready(); C.operator('set-aside','resend'); C.restart(C.ids)
    if 'g' in F: C.operator('nodes','shards',3)
    C.operator('set-aside','resend'); cmp(C,'first')
    C.operator('set-aside','resend'); cmp(C,'again')
    C.clock(C.now+26*HOUR); C.operator('set-aside','resend'); cmp(C,'next day')
