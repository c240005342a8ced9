# Arrays in loops

- **Topic:** SQL

## The problem

Each expression of a PL/pgSQL function is a query whose parameters are copies of its variables. So `a[i]` copied and decoded
the whole array, and `a[i] := x` encoded it again. [A loop over 50,000 elements](bugs/loop-over-an-array-takes-quadratic-time.md)
had not ended after 10 s.

## The options

Only the last was built, so the others have no numbers.

| Option | Against it |
|---|---|
| A variant of `Value` for an expanded array, as PostgreSQL has | Every function, both executors and the stored form would have to know it |
| The stored form, with an index of offsets | An element that changes its length still moves all that follow it |
| Computing `a[i]` outside the query, as a scalar parameter | The subscript's errors would come early, in branches that are never taken. The element's collation and domain would need rules of their own |
| Giving the query a smaller array for which it computes the same | Chosen |

## The design

A variable's array of 64 bytes or more is expanded when a statement first needs only a part of it. When a body is parsed,
each such use gets a parameter of its own:

| Use | The parameter's value |
|---|---|
| `a[i + 1]`, with any arithmetic on integer variables | `[k:k]={x}`, or the empty array |
| `a := a \|\| x`, `a := array_append(a, x)` | The last element alone. The result is stored under its own subscripts |
| `cardinality`, `array_length`, `array_lower`, `array_upper` | NULLs with the same bounds, one byte each |

The query is unchanged, so it checks types and raises errors as before. The whole array is always a right value too, and is
given wherever there is doubt: a subscript that overflows, a function of the source's by one of those names, or no memory to expand.

## What still copies at each turn

An array in a row's field, one of several dimensions, a store into a domain over an array, a subscript that has a call or another
subscript in it, and any other use of the whole array.
