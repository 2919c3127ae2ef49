# Losing a zone at peak

A third of the nodes are lost, killed or silent, at 60% of the cluster's ceiling. Do commits pause for at most 5 s at the median and 10 s at worst,
is every acknowledged one kept, and is p99 back in 30 s with a hot set of 10 GB?

With nodes as processes, killing a zone gave a gap of 3.4 s. But there the survivors inherit the dead nodes' cores, and no link goes silent. Only separate machines can answer.
