# A gateway with many areas never finished loading its plans

Recorded by the project as K42: two gateways with all 100 areas of 4 million buses were still loading after 100 s. The suspect was the timeout of 3 s on one read.

That alone does no harm, because what has arrived is cached and the next attempt reads the rest. But the cache held 256 MiB, and those plans have about 950 MB.
So each attempt evicted what the last had read. The cause was reproduced with a small cache, and the run at 4 million buses was not repeated.

The cache now has that capacity in addition to the plans of the gateway's own areas. Refusing such a layout was the alternative, but the size of an area and the
machines' memory are the operator's choice. Cost: the gateway needs the memory for the areas that it was given.

Test: `PlanLoaderTest.OwnPlansLoadInSeveralAttemptsAlthoughTheyExceedTheSpareCapacity`.
