# The arithmetic and the bytes of the reduction tree

## Problem

At 4 million buses the serial path up and down the tree took 500 ms on one-core machines, with 95% of the cores idle. Their network costs about 25 ms of CPU time per MB.
The slowest node of each level took 239 ms together on a fast core, and the largest factors and corrections had 4.9 MB.

## Changes

| Change | Path, ms | Path, kB |
|---|---|---|
| Before | 239 | 4,883 |
| Later sweeps are updates of rank 2, and the tree's nodes compute only the tested rows' covariances | 144 | 4,891 |
| Matrices are rounded to an absolute resolution, and sent as short integers | | 2,330 |
