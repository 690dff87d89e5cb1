"""The OpenDSS commands, options, classes and properties that the reader understands.

An accepted name is passed to the engine. An ignored name has no effect on the imported network, and
is not passed on: that includes all that only write files. Any other name is refused, unless its
value switches it off.
"""

from typing import Final


def _split_names(*groups: str) -> frozenset[str]:
    return frozenset(" ".join(groups).split())


# Besides those that `ScriptRunner` interprets itself.
ACCEPTED_COMMANDS: Final = _split_names("calcvoltagebases makebuslist reprocessbuses setkvbase var")
IGNORED_COMMANDS: Final = _split_names(
    "? about addbusmarker alignfile allpceatbus allpdeatbus buildy buscoords cktlosses classes",
    "clearbusmarkers closedi comparecases currents cvrtloadshapes di_plot dump export",
    "exportoverloads exportvviolations fileedit formedit get giscoords help init interpolate",
    "latlongcoords losses nodediff nodelist panel phaselosses plot powers puvoltages quit relcalc",
    "reset rotate sample save seqcurrents seqpowers seqvoltages setbusxy show summary top",
    "totalpowers totals userclasses uuids varnames varvalues vdiff visualize voltages yearlycurves",
    "ysc zsc zsc012 zsc10 zscrefresh",
)

ACCEPTED_OPTIONS: Final = _split_names(
    "allocationfactors basefrequency cfactors controlmode defaultbasefrequency earthmodel genmult",
    "loadmult maxcontroliter maxiterations voltagebases",
)
IGNORED_OPTIONS: Final = _split_names(
    # Limits cover every time step, whichever the script selects.
    "h hour loadshapeclass mode number sec stepsize time",
    "algorithm harmonics miniterations neglectloady tolerance trapezoidal",
    "casename concatenatereports demandinterval diverbose dssvisualizationtool editor emergvmaxpu",
    "emergvminpu eventlogdefault log lossregs lossweight normvmaxpu normvminpu overloadreport",
    "querylog recorder registryupdate sampleenergymeters showexport showreports tracecontrol",
    "ueregs ueweight voltexceptionreport zonelock",
    "capmarkercode capmarkersize daisysize fusemarkercode fusemarkersize markcapacitors markercode",
    "markfuses markpvsystems markreclosers markregulators markrelays markstorage markswitches",
    "marktransformers nodewidth pvmarkercode pvmarkersize reclosermarkercode reclosermarkersize",
    "regmarkercode regmarkersize relaymarkercode relaymarkersize storemarkercode storemarkersize",
    "switchmarkercode transmarkercode transmarkersize",
)

PROTECTION_CLASSES: Final = ("fuse", "recloser", "relay")
DEVICE_CONTROL_CLASSES: Final = _split_names("expcontrol invcontrol storagecontroller")
# With the assumption to report, if any.
IGNORED_CLASSES: Final = {
    **dict.fromkeys(
        ("growthshape", "priceshape", "spectrum", "tcc_curve", "tshape", "xycurve"), ""
    ),
    **dict.fromkeys(("energymeter", "monitor", "sensor"), "meters are ignored"),
    **dict.fromkeys(
        DEVICE_CONTROL_CLASSES,
        "device controls are ignored; devices follow their envelopes",
    ),
    "capcontrol": "capacitor controls are ignored; each capacitor may be on or off",
}

_ELEMENT: Final = "basefreq enabled like phases"
_RATINGS: Final = "emergamps normamps"  # a conductor derives one that is missing from the other
_IMPEDANCE: Final = f"{_RATINGS} b0 b1 c0 c1 cmatrix r0 r1 rg rho rmatrix units x0 x1 xg xmatrix"
_CONDUCTOR: Final = f"{_RATINGS} capradius diam gmrac gmrunits like rac radius radunits rdc runits"
_CABLE: Final = f"{_CONDUCTOR} diacable diains epsr inslayer"
_WINDINGS: Final = (
    "%imag %loadloss %noloadloss %r %rs conn conns kv kva kvas kvs maxtap mintap normhkva numtaps "
    "ppm_antifloat rneut tap taps wdg windings x12 x13 x23 xhl xht xlt xneut xscarray"
)
_INJECTION: Final = f"{_ELEMENT} bus1 conn daily duty kv kva kvar model pf vmaxpu vminpu yearly"
_PROTECTION: Final = (
    "action enabled monitoredobj monitoredterm normal state switchedobj switchedterm"
)

ACCEPTED_PROPERTIES: Final = {
    "vsource": _split_names(
        _ELEMENT,
        "angle basekv basemva bus1 frequency isc1 isc3 model mvasc1 mvasc3 pu puz0 puz1 puz2 r0 r1",
        "puzideal sequence x0 x0r0 x1 x1r1 z0 z1 z2",
    ),
    "line": _split_names(
        _ELEMENT,
        _IMPEDANCE,
        "bus1 bus2 cncables earthmodel geometry length linecode spacing switch tscables wires",
    ),
    "linecode": _split_names(_IMPEDANCE, "basefreq kron like neutral nphases"),
    "linegeometry": _split_names(
        _RATINGS,
        "cncable cncables cond h like nconds nphases reduce spacing tscable tscables",
        "units wire wires x",
    ),
    "linespacing": _split_names("h like nconds nphases units x"),
    "wiredata": _split_names(_CONDUCTOR),
    "cndata": _split_names(_CABLE, "diastrand gmrstrand k rstrand"),
    "tsdata": _split_names(_CABLE, "diashield tapelap tapelayer"),
    # `rmatrix` is absent because the engine crashes on it unless `xmatrix` is also set.
    "reactor": _split_names(
        _ELEMENT,
        "bus1 bus2 conn kv kvar lmh normamps r rp x z z0 z1 z2",
    ),
    "capacitor": _split_names(_ELEMENT, "bus1 bus2 conn cuf kv kvar normamps numsteps states"),
    "transformer": _split_names(_ELEMENT, _WINDINGS, "bus buses leadlag normamps xfmrcode"),
    "xfmrcode": _split_names(_WINDINGS, "like phases"),
    "regcontrol": _split_names(
        "band bus ctprim delay enabled like maxtapchange ptphase ptratio r remoteptratio tapdelay",
        "tapnum tapwinding transformer vreg winding x",
    ),
    "load": _split_names(
        _INJECTION, "allocationfactor cfactor cvrvars cvrwatts kw kwh kwhdays numcust status xfkva"
    ),
    "generator": _split_names(_INJECTION, "kw mva"),
    "pvsystem": _split_names(_INJECTION, "%pmpp irradiance pmpp"),
    "storage": _split_names(_INJECTION, "%idlingkw %kwrated kwhrated kwrated"),
    "loadshape": _split_names(
        "action csvfile dblfile hour interval like minterval mult npts pbase pmax pmult pqcsvfile",
        "qbase qmax qmult sinterval sngfile useactual",
    ),
    "swtcontrol": _split_names("action enabled lock normal state switchedobj switchedterm"),
    "fuse": _split_names(_PROTECTION, "ratedcurrent"),
    **dict.fromkeys(("recloser", "relay"), _split_names(_PROTECTION)),
}
# Any other value of these is refused: seasons replace `normamps`, and the engine trusts a terminal.
ACCEPTED_VALUES: Final = {
    "seasons": ("1",),
    "switchedterm": ("1", "2"),
    "monitoredterm": ("1", "2"),
    "transformer.phases": ("1", "2", "3"),
    "transformer.windings": ("2", "3", "4"),  # it crashes on 1
}
_NO: Final = "[nf].*"
_ZERO: Final = r"[-+0., ]+"
# Patterns of the values with which an option, or a property that is not modelled, has no effect.
INACTIVE_VALUES: Final = {
    "year": _ZERO,
    "cktmodel": "m.*",
    "loadmodel": "p.*",
    **dict.fromkeys(("allowduplicates", "longlinecorrection", "parallel", "seasonrating"), _NO),
    "vsource.bus2": r"[^.]+(\.0){3}",
    "reactor.parallel": _NO,
    **dict.fromkeys(("capacitor.harm", "capacitor.r", "capacitor.xl"), _ZERO),
    **dict.fromkeys(("regcontrol.cogen", "regcontrol.inversetime", "regcontrol.reversible"), _NO),
    **dict.fromkeys(("regcontrol.ldc_z", "regcontrol.vlimit"), _ZERO),
    "load.rneut": r"-[1-9][\d.]*",
    **dict.fromkeys(("pvsystem.controlmode", "storage.controlmode"), "gfl"),
    "storage.%idlingkvar": _ZERO,
    "loadshape.interpolation": "avg",
}
# An element of any other class gets only these, so that a refusal can locate it.
LOCATION_PROPERTIES: Final = _split_names("bus bus1 bus2 buses enabled phases wdg windings")

IGNORED_PROPERTIES: Final = _split_names(
    "class debugtrace emergamps emerghkva eventlog faultrate linetype pctperm ratings repair",
    "seasons spectrum",
)
_THERMAL_MODEL: Final = "flrise hsrise m n rdcohms thermal"
# These only select an operating point within the ratings, or apply to dynamics and harmonics.
_INVERTER_OPERATION: Final = (
    "%cutin %cutout %pminkvarmax %pminnovars %r %x balanced dutystart effcurve kp kvarmax "
    "kvarmaxabs kvdc limitcurrent pfpriority pitol safevoltage varfollowinverter wattpriority "
    "amplimit amplimitgain safemode"
)
# Withheld classes and properties that change the power in a solution, and so the taps it reaches.
POWER_CONTROL_CLASSES: Final = DEVICE_CONTROL_CLASSES | {"capcontrol"}
OPERATING_PROPERTIES: Final = _split_names(
    "%charge %cutin %cutout %discharge %pminkvarmax %pminnovars %reserve %stored chargetrigger",
    "dischargetrigger dispmode dispvalue effcurve forceon kvarmax kvarmaxabs kw kwhstored",
    "limitcurrent maxkvar minkvar p-tcurve pfpriority state temperature varfollowinverter vlowpu",
    "balanced pvfactor status vpu wattpriority",
)
_TRIP_SETTINGS: Final = (
    "delay fusecurve groundcurve grounddelayed groundfast groundinst groundtrip numfast phasecurve "
    "phasedelayed phasefast phaseinst phasetrip recloseintervals reset shots "
    "tdgrdelayed tdgrfast tdground tdphase tdphdelayed tdphfast type "
    "46%pickup 46baseamps 46isqt 47%pickup basefreq breakertime kvbase overtrip overvoltcurve "
    "undertrip undervoltcurve"
)
IGNORED_PROPERTIES_BY_CLASS: Final = {
    "vsource": _split_names("scantype"),
    "transformer": _split_names(_THERMAL_MODEL, "bank core sub subname xrconst"),
    "xfmrcode": _split_names(_THERMAL_MODEL),
    # These apply only with a refused setting: `reversible`, `cogen`, `year`, `rneut` or model 8.
    "regcontrol": _split_names(
        "basefreq reset rev_z revband revdelay revneutral revr revthreshold revvreg revx"
    ),
    "load": _split_names(
        "growth xneut zipv",
        "%mean %seriesrl %stddev puxharm relweight vlowpu vminemerg vminnorm xrharm",
    ),
    "generator": _split_names(
        "%fuel %reserve balanced d dispmode dispvalue dutystart forceon fuelkwh h maxkvar minkvar",
        "pvfactor refuel status usefuel vpu xd xdp xdpp xrdp",
    ),
    "pvsystem": _split_names(_INVERTER_OPERATION, "p-tcurve tdaily tduty temperature tyearly"),
    "storage": _split_names(
        _INVERTER_OPERATION,
        "%charge %discharge %effcharge %effdischarge %reserve %stored chargetrigger",
        "dischargetrigger dispmode kw kwhstored state timechargetrig",
    ),
    "loadshape": _split_names("mean memorymapping stddev"),
    "swtcontrol": _split_names("delay"),
    **dict.fromkeys(PROTECTION_CLASSES, _split_names(_TRIP_SETTINGS)),
}
