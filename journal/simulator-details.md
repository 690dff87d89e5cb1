# Details of the simulator

[The manual](../docs/simulator-model.md) summarises the simulated homes. These are the details of 0.4.0.

## Homes

| part | model |
| --- | --- |
| load | A standby level and three appliances that switch at random, in slots of 4, 17 and 68 minutes. Homes have lognormal sizes, and activity peaks at 07:30 and 19:00. Load is never clipped to the planning bound |
| solar | The sun at latitude 35° in late spring, attenuated by air mass, on roofs of varied orientation. Thin cloud drifts across the map and takes up to 10% |
| battery | Self-consumption, 95% efficient each way, with an owner's reserve of 10, 20 or 30%. Power tapers in the last 5 minutes before full or empty. Without solar, it charges from 10:00 to 15:00 |
| EV | 80% connect overnight from about 18:00, and 20% for 5 to 8 hours by day. They charge at full power until they have their required energy. A dispatch can slow them to the pace that finishes 30 minutes before departure, or add up to 8 kWh |
| controller | Its own envelope lease, setpoint lease, default and boot. Its clock rate is anywhere within the drift bound. It follows a lower limit after its own delay, of up to `settle_s` |

Vehicles start where uncontrolled charging would have left them. In the ideal
field, batteries start from an assumed daily profile, with about 60% of their usable energy at noon.

Simulated load over one year, against 342 metered homes from Team-Nando/MV-LV-Networks, in half-hour
means:

| kW | simulated | metered |
| --- | --- | --- |
| mean | 0.52 | 0.53 |
| median individual peak | 3.6 | 4.8 |
| largest individual peak | 11.8 | 16.5 |
| worst coincident peak per home, for 5 / 20 / 50 / 200 homes | 3.8 / 1.9 / 1.5 / 1.1 | 4.6 / 3.3 / 2.5 / 2.15 |

Instantaneous peaks are higher: 5.3 kW for the median home and 17 kW at most.

## Links

The gateway sends each request up to 8 times in 64 ms, to the homes that have not answered. It waits 1 s for the
answers to a poll and 1.8 s for those to setpoints, but never for a home that was offline in the previous telemetry.

## Network

Every 0.5 s (`FleetSettings.physics_step_s`), a nonlinear power flow solves each feeder's MV and LV trees. It is
unbalanced for three-phase networks. It agrees with power-grid-model within 0.0001 pu.

- Connections have constant power. By default, load has the planning power factor, and devices absorb only the reactive power that their lease states.
- A cell's power divides equally among its MV phases. Its negative sequence reaches the other cells, as
  if all transformers had one vector group.
- Load and generation that belong to no home run at half of their bounds, and a feeder's capacitors at their rated power.
- The source is at the network's setpoint, or at the nearer end of a planning band that excludes it.
- A process that falls behind skips steps instead of queueing them, and counts them in
  `skipped_physics_step_count`.

## The realistic field

- The lag acts on the change from baseline. Cloud, self-consumption and a higher limit act at once.
- A controller curtails from its *estimate* of the available power. The error is then in the true
  power, and the home's meter does not show it.
- A home answers a poll with what it measured when the poll arrived. An answer that takes over 1 s is
  in a later telemetry.
- Homes send a meter reading and a lease token at every physics step. The gateway uses the newest that
  have arrived, so a home's lease ends up to 2.5 s before the gateway's token says.

The curves are those of AS/NZS 4777.2:2020 for region Australia A, with 230 V as 1 pu. An inverter follows
its home's voltage reading with a time constant of 3.3 s, or of four physics steps if that is longer. Its
apparent power is at most its rating in watts, and reactive power has priority. No inverter trips.

## Profiles

`load_profiles` and `solar_profiles` each name a file, which every host that runs a fleet must have.

| file | content | assignment |
| --- | --- | --- |
| meter data | A reading holds until the next, and the file repeats after its last day | A home takes the meter with its name. If no meter names a home, all homes take them in turn, by id |
| OpenDSS (`.dss`, `.txt`) | Each element's daily, or else yearly or duty, shape at its nearest point, with a load's reactive power | A home takes the shape of the load with its name, and of the solar system at that load's bus and phases. Other homes keep the model above |

Power must be from 0 to 1,000 kW. Outside that, a table is refused and a shape is not used. Solar power is
capped at the home's rating. Heat waves and cloud edges act on profiles too. A load profile replaces the
fixed load that the import reserved at the home's bus.

## Model changes

Simulated homes and the audit's true network change at the activation, and the homes keep their state. A
home that moves to another fleet process restarts with a default of zero. Each fleet first downloads and builds the new network, over its
connections to the nodes. Preparation waits for that, unless the fleet has been silent for 60 s.

## Studies in virtual time

`cellvpp simulate SCENARIO --virtual-time` plays any scenario on the same driver, with the same audit
and output. Work costs no time, a message takes 0.2 ms and an fsync 0.4 ms, so its latencies are not
measurements. A scenario of more than an hour steps the physics once per interval, at most 4 s apart.
If no node fails in it, it also uses slow heartbeats and as few shards as possible.

## Overload

Its order is lease and dispatch frames, meter readings, physics steps, and then the audit's worst cases. The
verdict counts every skipped step and check.

## Cost

On a busy AMD EPYC, a million realistic homes and their audit take 0.25 to 0.4 cores and 560 MB of arrays, or 0.4 to
0.5 cores and 690 MB with three phases (`python -m benchmarks.fleet_cost`, scaled from one shard).
