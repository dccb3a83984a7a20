# Assignments kept the addresses of expired plans

**Found by** a code review, by reading. The test confirmed it.

**How it showed.** A switched plan is stored again before it expires, with the same digest. Workers kept the first address, so after a restart they could not preload that plan until a slice named the new one.

**Cause.** An assignment was updated only if a plan's digest had changed.

**Fix.** The whole reference is compared, so new stores count too.

**Test.** `SwitchingStormTest.AssignmentsHaveTheAddressesOfRenewedPlans`. **Cost.** One message per worker and renewal.
