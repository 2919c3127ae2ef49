# `GET DIAGNOSTICS` depends on placement (still open)

An independent tester found that after a syntax error in a transaction, it works on the owner and gets 1235 through any other node. That breaks promise 47. No answer is wrong.

- **Cause.** Only the client's node knows of that error, and only the owner may set variables while it has the transaction: sending it the session's state would replace that.
- **Fix.** None has been tried. It needs a message that carries the conditions, or only the variables.
- **Test.** `diagnostics_depend_on_placement_test.go`, in `test/knownbugs`.
