# Spatial functions took unbounded time and memory

A review found this in the documents. `ST_Within` of two lines of 2,000 points that cross everywhere ignored `KILL QUERY` as it filled the node. So did the validation of a long comb.
A `MULTIPOINT` of 7 MB took a node to 948 MiB, and GeoJSON could nest 4,900 deep.

The library cannot be interrupted, and was charged only by the size of its arguments. Now the pairs of segments that it would compare are counted first, on its own R-tree.
Over four million get 50005, and a relation is charged for each. A parser is charged for each point, and GeoJSON has the limit of 100 levels too.

That is an estimate, so these functions still need `SUPER`. Test: the last scenario of `sql/wire/testdata/spatial.txt`.
