"""Additions to imported_models.FEEDER, and the public circuits among the reference data."""

THREE_WIRE_DELTA = """
new transformer.delta phases=3 buses=[fork d1] conns=[delta delta] kvs=[12.47 4.8] kvas=[2500 2500] xhl=6 %loadloss=1
new transformer.open_ab phases=1 buses=[d1.1.2 d2.1.2] conns=[delta delta] kvs=[4.8 4.8] kvas=[2000 2000] xhl=1
new transformer.open_cb phases=1 buses=[d1.3.2 d2.3.2] conns=[delta delta] kvs=[4.8 4.8] kvas=[2000 2000] xhl=1
new regcontrol.open_ab transformer=open_ab winding=2 vreg=124 band=1 ptratio=40
new regcontrol.open_cb transformer=open_cb winding=2 vreg=121 band=1 ptratio=40
new line.jumper phases=1 bus1=d1.2 bus2=d2.2 r0=1e-3 r1=1e-3 x0=0 x1=0 c0=0 c1=0
new line.cable bus1=d2 bus2=d3 linecode=three length=1 units=km
new line.two_wires phases=2 bus1=d3.1.3 bus2=d4.1.3 linecode=two length=0.4 units=km
new load.d3 bus1=d3.1.2 phases=1 conn=delta kv=4.8 kw=350 kvar=170 model=4
new load.d4 bus1=d4.3.1 phases=1 conn=delta kv=4.8 kw=140 kvar=70
new transformer.floating phases=3 buses=[d3 d5] conns=[delta delta] kvs=[4.8 0.48] kvas=[500 500] xhl=2
new transformer.pole phases=1 buses=[d4.3.1 d6.1] kvs=[4.8 0.24] kvas=[167 167]
new load.d6 bus1=d6.1 phases=1 kv=0.24 kw=60
new capacitor.delta bus1=d3 phases=3 conn=delta kv=4.8 kvar=150
new capacitor.floating bus1=d3 bus2=d3.4.4.4 phases=3 kv=4.8 kvar=150
"""
CONNECTIONS = """
new transformer.yd phases=3 buses=[fork t1] conns=[wye delta] kvs=[12.47 0.48] kvas=[500 500] xhl=5
new transformer.yd_lead phases=3 buses=[fork.1.2.3.4 t2] conns=[wye delta] kvs=[12.47 0.48] kvas=[500 500] leadlag=lead
new transformer.dy_lead phases=3 buses=[fork t3] conns=[delta wye] kvs=[12.47 0.48] kvas=[500 400] leadlag=lead
new transformer.step_up phases=3 buses=[t4 fork] conns=[delta wye] kvs=[0.48 12.47] kvas=[500 500] taps=[1 1.02]
new transformer.step_up_y phases=3 buses=[t5 fork] conns=[wye delta] kvs=[0.48 12.47] kvas=[500 500] taps=[0.975 1.01]
new transformer.grounded phases=3 buses=[fork t6.1.2.3.4] conns=[delta wye] kvs=[12.47 0.48] wdg=2 rneut=0.3 xneut=0.1
new transformer.tertiary phases=3 windings=3 buses=[fork t7 t8] conns=[wye wye delta] kvs=[12.47 0.48 4.8]
~ kvas=[900 600 300] xhl=6 xht=9 xlt=4 %rs=[0.3 0.4 0.7] %imag=1 %noloadloss=0.3
new transformer.lighting phases=1 windings=3 buses=[fork.1.0 t9.1.0 t9.0.2] kvs=[7.2 0.12 0.12] kvas=[50 50 50]
~ xhl=2 xht=2 xlt=1.4
new transformer.power phases=1 buses=[fork.2.0 t9.2.3] kvs=[7.2 0.24] kvas=[25 25] xhl=2
new transformer.unreferenced phases=1 buses=[fork.1.2 t10.1.2] kvs=[12.47 0.48] kvas=[25 25]
new transformer.two_phases phases=2 buses=[fork.1.2 t11.1.2.3] conns=[wye delta] kvs=[12.47 0.48] kvas=[100 100]
new load.t1 bus1=t1.1.2 phases=1 conn=delta kv=0.48 kw=90
new load.t2 bus1=t2.2.3 phases=1 conn=delta kv=0.48 kw=90
new load.t3 bus1=t3.1 phases=1 kv=0.277 kw=70
new load.t4 bus1=t4.1.2 phases=1 conn=delta kv=0.48 kw=90
new load.t5 bus1=t5.3 phases=1 kv=0.277 kw=70
new load.t6 bus1=t6.2 phases=1 kv=0.277 kw=10
new load.t7 bus1=t7.1 phases=1 kv=0.277 kw=120
new load.t8 bus1=t8 phases=3 conn=delta kv=4.8 kw=200
new load.t9 bus1=t9 phases=3 conn=delta kv=0.24 kw=20
new load.t11 bus1=t11 phases=3 conn=delta kv=0.48 kw=30
"""
FOUR_WIRES = """
new wiredata.wire gmrac=0.007 radius=0.009 rac=0.0003 runits=m gmrunits=m radunits=m
new linegeometry.pole nconds=4 nphases=4 units=m cond=1 wire=wire x=0 h=8 cond=2 wire=wire x=0.3 h=8
~ cond=3 wire=wire x=0.6 h=8 cond=4 wire=wire x=0.2 h=7
new transformer.lv phases=3 buses=[fork n1.1.2.3.4] conns=[delta wye] kvs=[12.47 0.416] kvas=[400 400] xhl=4
new reactor.earth phases=1 bus1=n1.4 bus2=n1.0 r=2 x=0
new line.street bus1=n1.1.2.3.4 bus2=n2.1.2.3.4 geometry=pole length=0.15 units=km
new line.earthed bus1=n2.1.2.3.4 bus2=n3.1.2.3.0 geometry=pole length=0.05 units=km
new line.crossed bus1=n3.1.2.3.0 bus2=n4.2.3.1.0 geometry=pole length=0.05 units=km
new load.n2 bus1=n2.1.4 phases=1 kv=0.24 kw=20
new load.n4 bus1=n4.3 phases=1 kv=0.24 kw=8
new load.star bus1=n4.1.2.3.4 phases=3 kv=0.416 kw=12 model=2
"""
FLOATING_STARS = """
new transformer.ungrounded phases=3 buses=[fork f1] conns=[delta delta] kvs=[12.47 0.48] kvas=[500 500] xhl=4
new line.ungrounded bus1=f1 bus2=f2 linecode=three length=0.05 units=km
new load.to_ground bus1=f2 kv=0.48 kw=150
new load.between bus1=f2.1.2 phases=1 conn=delta kv=0.48 kw=60
new transformer.inverter phases=3 buses=[fork f3] conns=[wye delta] kvs=[12.47 0.48] kvas=[500 500] xhl=4
new generator.to_ground bus1=f3 kv=0.48 kw=100 kvar=0 model=2
new load.star bus1=plant.1.2.3.4 kv=12.47 kw=150
"""
OTHER_KINDS = """
new reactor.series bus1=plant bus2=k1 r=0.1 x=0.8
new capacitor.series bus1=k1 bus2=k2 cuf=4000
new reactor.shunt bus1=k2 kv=12.47 kvar=100
new capacitor.steps bus1=k2 kv=12.47 numsteps=3 kvar=[100 200 300] states=[1 1 0]
new autotrans.auto phases=3 windings=2 buses=[k2 k3] conns=[s w] kvs=[12.47 4.8] kvas=[900 900] xhx=3
new fault.leak bus1=k3.2 phases=1 r=300
new load.zip bus1=k3 kv=4.8 kw=200 model=8 zipv=[0.3 0.3 0.4 0.5 0.2 0.3 0.7]
new load.zip_delta bus1=k3 conn=delta kv=4.8 kw=100 model=3
new load.low bus1=k3 kv=7.2 kw=100
new load.open_delta bus1=k3.1.2.3 phases=2 conn=delta kv=4.8 kw=50
new load.off bus1=k3 kv=4.8 kw=60 enabled=no
new generator.diesel bus1=k2 kv=12.47 kw=300 kvar=50
new storage.battery bus1=k2.1 phases=1 kv=7.2 kwrated=50 kwhrated=200 kwhstored=100 state=charging
new isource.current bus1=k2 amps=3 angle=-20
new vsource.second bus1=k4.2 phases=1 basekv=7.2 pu=1.01 angle=-142 r1=30 x1=90 r0=30 x0=90
new line.second phases=1 bus1=k4.2 bus2=k2.2 linecode=one length=1 units=km
set loadmult=0.9
"""
SWITCHES = """
new line.loop bus1=plant bus2=reg_out linecode=three length=6 units=km
new line.tie bus1=head bus2=plant linecode=three length=3 units=km
open line.tie 2
new line.disabled bus1=head bus2=fork linecode=three length=3 units=km enabled=no
new line.outside bus1=head bus2=neighbor linecode=three length=3 units=km enabled=no
new line.fused bus1=fork bus2=s1 linecode=three length=1 units=km
open line.fused 1 2
new load.s1 bus1=s1 conn=delta kv=12.47 kw=90
new load.s1_wye bus1=s1 kv=12.47 kw=60
new line.isolator bus1=fork bus2=s2 switch=yes
open line.isolator 1
new load.s2 bus1=s2 kv=12.47 kw=60 kvar=30
new capcontrol.bank element=line.main capacitor=bank type=voltage ptratio=60 onsetting=100 offsetting=105
"""
OTHER_BASE_FREQUENCY = """
new transformer.plain buses=[plant b1.1.2.3.4] kvs=[12.47 0.48] kvas=[900 900] xhl=5 %imag=4 basefreq=50
~ wdg=2 rneut=0.1 xneut=0.3
new transformer.constant_ratio buses=[plant b2] kvs=[12.47 0.48] kvas=[900 900] xhl=5 basefreq=50 xrconst=yes
new load.b1 bus1=b1.1 phases=1 kv=0.277 kw=20
new load.b2 bus1=b2 kv=0.48 kw=800
"""
ASYMMETRIC_REACTOR = """
new reactor.asymmetric bus1=fork bus2=r1 z1=[1 2] z2=[2 5] z0=[3 6]
new load.r1 bus1=r1.3 phases=1 kv=7.2 kw=600
"""
UNCONNECTED_NEUTRAL = "new load.unconnected bus1=plant.1.4 phases=1 kv=7.2 kw=300 rneut=10"

PUBLIC_MASTERS = [
    "opendss/123Bus/IEEE123Master.dss",
    "opendss/8500-Node/Master-unbal.dss",
    "opendss/LVTestCase/Master.dss",
    "opendss-epri/13Bus/IEEE13Nodeckt.dss",
    "opendss-epri/ckt5/Master_ckt5.dss",
    "opendss-epri/K1/Master_NoPV.dss",
    "opendss-smart-ds/P4U/Master.dss",
    "cim100/ACEP_PSIL.dss",
    "cim100/IEEE13_CDPSM.dss",
]
