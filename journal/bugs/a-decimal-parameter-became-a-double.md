# A DECIMAL parameter with an exponent became a double

Ruby's mysql2 sends every `BigDecimal` as a `DECIMAL` such as `0.12345e3`. With 0.01, `SET balance = balance + ?` changed the last
digits of a long balance, and a `DELETE ... WHERE balance = ?` removed a row that had another value. There was no warning.

- **Cause.** `expr.Argument` read the parameter by the rule for literals, in which an exponent means a double and no point means an integer.
- **Fix.** The declared type decides. Only a number of over 81 digits, which no decimal can hold, still becomes a double.
- **Test.** `TestADecimalParameterIsExactHoweverItIsSpelled`, in `sql/wire`.
- **Damage.** Digits that were lost cannot be detected or recovered.
