# A stranger's idle connections kept real clients from logging in

With `ulimit -n` at 1,024, and 1,100 silent connections to the MySQL port, root got no greeting. Files were checked only after a login, and the
short limit for logging in began only above `--max-connections`.

Once nine tenths of the files are in use, and over a fiftieth by clients that have not logged in, each new connection closes the oldest of those.
A first attempt closed one only when the new connection's descriptor was high. Every second connection then reused a low one, and the flood went on at half speed.
The tests are `TestStrangersGiveWayWhenFilesRunShort` and `TestAFloodLeavesFilesForRealClients`.
