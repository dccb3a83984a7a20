# Part of a feeder was drawn under its neighbor

Found by the project's own screenshots, K28.

## Symptom

Without coordinates, buses near a closed tie hung below the other feeder.

## Cause

The tree is breadth-first, and a tie is a shortcut.

## Fix

The search enters each feeder once, and stays inside it. The feeders are those of the model's first version, which costs one more request, only for a
network without coordinates.

## Test

`tests/system/console/test_tree_layout.py`.
