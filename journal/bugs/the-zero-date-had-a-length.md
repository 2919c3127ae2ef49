# In a binary result the zero date had a length

go-sql-driver read it as 30 November of the year -1, and not as Go's zero time.

- **Cause and fix.** The protocol marks the zero date by a length of 0, which both encoders write for an empty value. They are now given one.
- **Test.** `TestTheZeroDateIsEmptyInABinaryResult`.
