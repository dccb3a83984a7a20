# Reading the point map, and checking it

## Problem

The map is edited in a spreadsheet, and a misread ratio gives a plausible but wrong estimate. The worst case is common:
`1,732` and `1.732` are √3 in one locale and 1732 in another.

## Numbers

Choosing the decimal separator from the delimiter fails for semicolon files with decimal points. So each number is parsed
both ways. If the results differ, another number of the file that permits only one reading decides. Without one, the row
is refused, except for a point in a comma-separated file.

Of 65 generated variants of a five-row map, 35 were read identically. 28 were refused with the cause named (text in a
number or unit cell, a totals row, accounting negatives, a missing column), and two differed as intended. None was misread.
Detecting UTF-16 and legacy encodings was left out. Checking Cuvara's 119,657 rows takes 1.3 s, with loading the network.

## The dry run

An estimate cannot find a factor that all voltages share, so voltages are first compared with their rated values and
corrected. Everything else comes from the estimator's own rejections: the ratio of measured to expected value is matched
against a list of typical factors.

Two guesses were wrong. One tolerance of 15% for all factors missed a reversed 110 kV flow, whose expected value was 20%
off; factors that are far from all others now get 60%. And a current scaled by 1000 on an unloaded line is flagged, but
cannot be explained: its expected value is 0.
