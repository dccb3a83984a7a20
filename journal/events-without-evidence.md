# Can the output cover events that no sensor shows? (K110, K111)

All figures are of a separate scorer's simulated feeders with only the substations' sensors, 1,200 scenarios. *Misleading* is over 6 σ and 0.005 pu off without a suspect zone. No estimator was changed for them.

## From one snapshot

The readings with and without the event are equally probable, so the estimate is the same. To be true of both, it needs this width on every flawless network:

| Event | Misleading, of 100 | Factor on σ that covers the median case, and the worst |
|---|---|---|
| Outage | 77 | 63, 71 |
| Wrong tap of a transformer without a voltmeter | 21 | 1.4, 1.6 |
| Joint in a 400 V grid | 24 | 1.6, 4.4 |
| K111: a sag to 0.82 pu that the only voltmeter's gain hides | | 1.4, and more for any deeper sag |

Only the tap is within reach, and it would widen the error bars of every unmeasured 400 V grid by 60%. That was rejected, since nothing is wrong at nearly all of them.

K111 has no help from earlier snapshots either. If the gain and the sag begin together, no reading ever changes. If the gain comes first, the sag reads like the sensor's repair. The estimate lists that voltmeter as unchecked.

## From earlier readings

An outage is a step of the head's flow. A prototype outside the estimator compared each head reading with its predecessor:

| Fall, in σ of the difference | Misleading outages found | Flawless snapshots flagged | Steps of one load flagged |
|---|---|---|---|
| 3 | 77% | 2.8% | 35% |
| 4 | 75% | 0.2% | 25% |
| 6 | 73% | 0 | 15% |
| 10 | 68% | 0 | 7% |

So a threshold of 6 σ would take the misleading share with such metering from about 10% to 6%. The flagged load steps are real doubt: a customer that stops reads like the outage of its spur.
But these loads drift by only 2% per snapshot and have no solar plants, so real feeders would be flagged more often.

It was not built. Twins and audits need the step as a stored input, such as a qualifier and a size that the gateway sets like a frozen verdict, with the same durability.
And no reading ends the doubt except a matching rise, so each large customer that stops would flag its feeder until then. K280 needs the same input.
