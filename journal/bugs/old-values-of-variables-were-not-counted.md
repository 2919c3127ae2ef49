# A transaction kept the old values of variables uncounted

Sessions that set a large variable, began a transaction and cleared the variable took a node to 3.5 GiB. The transaction keeps the old value for a replay, and nothing paid for it.
Now the session does, until the transaction ends. The test is `TestIdleConnectionsKeepNothingUncounted`.
