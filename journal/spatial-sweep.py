"""Calls each spatial function on Varve (port 4000) and MySQL (3306), and prints the differences. Run it from the root: see spatial.md."""
import pymysql,collections,re,sys
cs=[pymysql.connect(host='127.0.0.1',port=p,user='root',autocommit=True,conv={},use_unicode=False) for p in (4000,3306)]
def run(c,q):
    try:
        k=c.cursor(); k.execute('select '+q); v=k.fetchone()[0]
        if v is None: return 'NULL'
        try: return '%.12g'%(float(v)+0)
        except: return v.decode('latin1') if isinstance(v,bytes) and b'\0' not in v else v.hex() if isinstance(v,bytes) else v
    except pymysql.MySQLError as e: return 'E%s'%e.args[0]
W=['POINT(0 0)','POINT(0.5 0.25)','POINT(5 -1)','POINT(48.85 2.35)','POINT(1e-7 12345678.9)','LINESTRING(-1 1,1 1)','LINESTRING(0 0,2 2,2 0,0 2)','LINESTRING(0 0,1 0,1 1,0 0)','LINESTRING(0 0)','POLYGON((0 0,1 0,1 1,0 1,0 0))','POLYGON((0 0,10 0,10 10,0 10,0 0),(4 4,4 6,6 6,6 4,4 4))','POLYGON((0 0,2 2,2 0,0 2,0 0))','POLYGON((0 0,1 0,1 1,0 1))','MULTIPOINT((0 0),(3 4))','MULTIPOINT(0 0,0 0)','MULTILINESTRING((0 0,1 1),(2 2,3 5))','MULTILINESTRING((0 0,1 1,1 0,0 0))','MULTIPOLYGON(((0 0,1 0,1 1,0 0)),((5 5,7 5,7 7,5 5)))','GEOMETRYCOLLECTION(POINT(9 9),LINESTRING(0 0,3 3))','GEOMETRYCOLLECTION EMPTY','POINT(148.85 2.35)','POINT(1 181)','POINT(1 2 3)','POINT(1 2) x','point(nan 1)']
G=["st_geomfromtext('%s'%s)"%(w,s) for s in ('',',4326',',3857') for w in W]
names=re.findall(r'`(ST_\w+)`',open('docs/functions.md').read())+["ST_EQUALS"]
Q=collections.defaultdict(list)
for n in names:
    n=n.lower()
    if 'fromt' in n: qs=["%s('%s'%s)"%(n,w,s) for w in W for s in ('',',4326',",4326,'axis-order=long-lat'",",4326,'axis-order=lat-long'",",0,'axis-order=long-lat'",',4269',',9')]
    elif 'fromwkb' in n: qs=["%s(st_aswkb(%s)%s)"%(n,g,s) for g in G[:len(W)] for s in ('',',4326',",4326,'axis-order=long-lat'")]
    elif n=='st_geomfromgeojson': qs=["%s('%s'%s)"%(n,j,s) for s in ('',',1,0',',2',',2,3857') for j in ['{"type":"Point","coordinates":[2.35,48.85]}','{"type":"Point","coordinates":[2.35,148.85]}','{"type":"Point","coordinates":[1,2,3]}','{"type":"LineString","coordinates":[[1,2],[3,4]]}','{"type":"Polygon","coordinates":[[[0,0],[1,0],[1,1],[0,0]]]}','{"type":"Feature","geometry":{"type":"Point","coordinates":[1,2]},"properties":{}}','{"type":"Point","coordinates":[1,2],"crs":{"type":"name","properties":{"name":"EPSG:3857"}}}']]
    elif n.endswith('fromgeohash'): qs=["%s('%s'%s)"%(n,h,s) for h in ('u09tvw0','s','ezs42','U09','zzzzzzzzzzzz','u09tvw0f64r7','6gkzwgjzn8','kpbpbp','7zzzzz','s00000','a','') for s in (('',) if 'point' not in n else (',0',',4326'))]
    elif n=='st_geohash': qs=["%s(%s,%d)"%(n,g,k) for g in G+['2.35,48.85','0,0','180,90','-180,-90','181,0'] for k in (1,10)]
    elif n in('st_contains','st_within','st_disjoint','st_intersects','st_distance','st_equal','st_equals'): qs=["%s(%s,%s)"%(n,a,b) for k in (0,1) for a in G[k*len(W):][:20] for b in G[k*len(W):][:20]]+["%s(%s,%s)"%(n,G[0],G[len(W)])]
    else:
        qs=["%s(%s%s)"%(n,g,s) for g in G for s in {'st_pointn':(',0',',1',',2',',9'),'st_geometryn':(',0',',1',',2',',9'),'st_interiorringn':(',0',',1',',2'),'st_x':('',',7',',200'),'st_y':('',',7',',200'),'st_latitude':('',',7',',200'),'st_longitude':('',',7',',200'),'st_srid':('',',0',',4326'),'st_asgeojson':('',',1',',5,1',',5,2',',5,4'),'st_astext':('',",'axis-order=long-lat'"),'st_aswkb':('',",'axis-order=long-lat'"),'st_length':('',",'metre'")}.get(n,('',))]
    Q[n]=qs
P=['point(0,0)','point(1,1)','point(1,0)',G[len(W)],'null','1']
for n in 'linestring multipoint geomcollection'.split(): Q[n]=["%s(%s)"%(n,','.join(a)) for a in ([],P[:1],P[:2],P[:3],P[2:4],P[3:4]*2,P[3:5],P[5:])]
Q['polygon']=["polygon(linestring(%s))"%','.join(a) for a in (P[:3],P[:3]+P[:1],P[:2]+P[:1])]; Q['point']=['point(%s)'%a for a in ("'1','2x'",'1,null','1.5,2e3')]
Q["sphere"]=["st_distance_sphere(%s,%s%s)"%(a,b,r) for k in (0,1) for a in G[k*len(W):][:5] for b in G[k*len(W):][:5] for r in ("",",100")]
tot=bad=0; R=collections.defaultdict(list)
for n,qs in Q.items():
    d=[];ref=0
    for q in qs:
        a,b=[run(c,q) for c in cs]; tot+=1
        if a!=b and not re.fullmatch(r'E\d+',a) or a=='E1815': d.append((q,a,b))
        elif re.fullmatch(r'E\d+',a) and not re.fullmatch(r'E\d+',b): ref+=1; R[a].append(q)
    bad+=len(d)
    # leave out those that only follow from a bad literal
    e=[x for x in d if not re.search(r"148.85 2.35\)',4326|1 181\)',4326|12345678.9\)',4326|1 2 3|\) x|nan|LINESTRING\(0 0\)|1 1,0 1\)\)",x[0])] if n!='st_geomfromtext' else d
    if e: print(n,len(d),'of',len(qs),'refused',ref)
    for x in e[::max(1,len(e)//(12 if n=='st_geomfromtext' else 3))][:14 if n=='st_geomfromtext' else 3]: print('   ',x[0].replace('st_geomfromtext','g')[:150],'V',x[1][:90],'M',x[2][:90])
print(tot,bad)
for k,v in R.items(): print(k,len(v),[x.replace("st_geomfromtext","g") for x in v[::max(1,len(v)//8)]][:9])
