# Spatial functions

## The problem

A reviewer found that `ST_AsGeoJSON` returned text with no commas in it, that `ST_Distance` measured to the nearest vertex, and that `ST_Length` from Paris to London was 4.
These functions came from go-mysql-server, through one adapter, and had never been compared with MySQL.

My first guess was that five or six functions needed a guard. So I measured: [a sweep](spatial-sweep.py) calls each function with 25 shapes in three systems, on Varve and on MySQL 8.4.2.
**Of 13,327 calls, 1,907 gave an answer that was not MySQL's**, and almost every kind of function had some. The worst were not in the report:

- `ST_GeomFromWKB` returned NULL for a polygon with a hole, and for a multi-line. An `INSERT` would store that NULL.
- So did `ST_GeomFromText` for malformed text, where MySQL fails.
- In every geographic system but 4326, the axes were stored in the other order than MySQL's.
- The convex hull of a line was one point.

## Options

| option | result |
|---|---|
| Guard the library's functions | It would take a guard on the parsers, the printers, the setters and all the measures, and leave little that works. |
| Refuse all but `POINT`, `ST_X`, `ST_Y` and text | Small, but it breaks the programs that use the planar functions rightly. |
| paulmach/orb | It has no relations between shapes, and no validity. |
| **A table of our own, on peterstace/simplefeatures** | Chosen. That library implements the same standard as MySQL, in a plane. |
| The same, and geodesics for SRID 4326 | MySQL uses Andoyer's approximation on an ellipsoid, so another library's right answer would differ in the fourth digit, and relations need a library that knows the sphere. Left out. |

In SRID 4326 shapes can be made, taken apart and printed. Every measure and relation there is refused, with the advice to use `ST_Distance_Sphere`, which is new, or `ST_SRID(g, 0)`.
That breaks a program that used `ST_Within` in degrees far from the date line, where the plane's answer was nearly always right. But near a long edge it was wrong in silence: the sweep had 113 such answers of `ST_Intersects` in 801.

Other geographic systems are refused altogether. A value that release 0.2.0 made from text has its axes one way round, and one that came from a dump the other, and nothing says which. `ST_SRID(g, 0)` still reads what is stored.

## Afterwards

Of 14,323 calls, 321 differ. 295 are of `ST_Equal` and `ST_Perimeter`, which MySQL lacks. 17 are `ST_IsClosed` in degrees, which MySQL refuses though the answer needs no geometry. Six are centroids that differ in the last two bits,
and three are constructors with a NULL argument, which give NULL where MySQL fails. About 2,100 calls that MySQL answers are refused: those in degrees, and those on a polygon that crosses itself, for which its manual defines no answer.

Three guesses that MySQL corrected: its text has no `GEOMCOLLECTION`, though it prints that as a type's name; `LineString()` and the other constructors drop their arguments' SRID; and a geohash is rounded by the whole width of its cell, not half.

The functions still need `SUPER`, since a call cannot be interrupted. Stored generated values that they computed are checked by [the upgrade](computed-values-across-releases.md), like all others.

Damaged input was then compared with MySQL too, in 23,340 calls. The library took a null GeoJSON coordinate for 0 and a missing list for an empty one, ignored bytes after the end of WKB,
panicked over a very thin hull, and returned infinite measures, which a `DOUBLE` column stored. All are now errors. Still unlike MySQL: `1- 1` is read as two coordinates, `+1` is refused,
and a collection whose point is also the end of one of its lines does not contain that point.
