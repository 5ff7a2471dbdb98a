# The throughput of a directory's owner
