-- Integers keep their width, and overflow is an error.
SELECT 2147483647 + 1
=> ERROR 22003
SELECT 2147483648 + 1, -2147483648, -9223372036854775808, 9223372036854775808
=> (2147483649,-2147483648,-9223372036854775808,9223372036854775808); SELECT 1
SELECT -2147483648 - 1
=> ERROR 22003
SELECT (-2147483648) / -1
=> ERROR 22003
SELECT (-9223372036854775808) % -1, 7 / 2, -7 / 2, -7 % 3
=> (0,3,-3,-1); SELECT 1
SELECT 32767::smallint + 1::smallint
=> ERROR 22003
SELECT 32767::smallint + 1
=> (32768); SELECT 1
SELECT abs(-2147483648)
=> ERROR 22003
SELECT 1 / 0
=> ERROR 22012
SELECT 1 % 0
=> ERROR 22012
SELECT NULL::int / 0
=> (null); SELECT 1
SELECT 5 & 3, 5 | 3, 5 # 3, 1 << 31, 1::bigint << 31, -8 >> 1, 2 ^ 10, (-2) ^ 2, 2 + 3 * 4 % 5
=> (1,7,6,-2147483648,2147483648,-4,1024,4,4); SELECT 1

-- A numeric is exact, and has PostgreSQL's scale.
SELECT 0.1 + 0.2, 1.50 * 2.0, 1.50 - 1.5, 10.5 % 3, 1e3, 1.5e-3, .5
=> (0.3,3.000,0.00,1.5,1000,0.0015,0.5); SELECT 1
SELECT 1 / 3.0, 2 / 3.0, 10000 / 3.0, 100000.00 / 7, 0.0001 / 3, 0 / 5.0, -1 / 7.0
=> (0.33333333333333333333,0.66666666666666666667,3333.3333333333333333,14285.714285714286,0.000033333333333333333333,0.00000000000000000000,-0.14285714285714285714); SELECT 1
SELECT 1.0 / 0
=> ERROR 22012
SELECT round(2.5), round(-2.5), round(1.2345, 2), round(1.2, 4), round(1250, -2), round(5.5, -9)
=> (3,-3,1.23,1.2000,1300,0); SELECT 1
SELECT trunc(-1.99), floor(-1.01), ceil(-1.99), ceil(1.01), trunc(1.987, 1), sign(-0.3), abs(-0.30), mod(9, 4.0)
=> (-1,-2,-1,2,1.9,-1,0.30,1.0); SELECT 1
SELECT 1.005::numeric(5,2), 2.5::int, (-2.5)::int, 99999999999999999999999999999999999999 - 1
=> (1.01,3,-3,99999999999999999999999999999999999998); SELECT 1
SELECT 999.995::numeric(5,2)
=> ERROR 22003
SELECT 1.0 = 1.00, 1 < 1.5, 9223372036854775807 < 9223372036854775807.5
=> (t,t,t); SELECT 1
SELECT 99999999999999999999999999999999999999 + 1
!> ERROR 22003
SELECT round(1.5::float8, 1)
=> ERROR 42883

-- Floats round to even, and NaN is the greatest.
SELECT 2.5::float8::int, 3.5::float8::int, round(2.5::float8), 0.1::float8 + 0.2, 0.1::real + 0.2::real, 0.1::real + 1
=> (2,4,2,0.30000000000000004,0.3,1.1000000014901161); SELECT 1
SELECT 'NaN'::float8 > 'Infinity'::float8, 'NaN'::float8 = 'NaN'::float8, 0.1::real = 0.1, 0.1::real IN (0.1, 0.2)
=> (t,t,f,t); SELECT 1
SELECT (1 / 3::float8)::numeric, 0.1::real::numeric, 1e20::float8::numeric, 1e-50::float8::numeric(5,2)
=> (0.333333333333333,0.1,100000000000000000000,0.00); SELECT 1
SELECT 1e308::float8 * 10
=> ERROR 22003
SELECT 1e-308::float8 * 1e-30
=> ERROR 22003
SELECT -2 ^ 2
!> ERROR 0A000
SELECT 1e308::float8, 1e-300 * 1::float8
=> (1e+308,1e-300); SELECT 1
SELECT 1e39::real
=> ERROR 22003
SELECT 'NaN'::float8::int
=> ERROR 22003
SELECT 9223372036854775807::float8::bigint
=> ERROR 22003
SELECT 1::float8 % 2
=> ERROR 42883
SELECT sqrt(2), power(2, 0.5::float8), exp(0), ln(1)
=> (1.4142135623730951,1.4142135623730951,1,0); SELECT 1
SELECT sqrt(-1)
=> ERROR 2201F
SELECT ln(0)
=> ERROR 2201E

-- A quoted literal takes the type of what it meets.
SELECT '1' + 2, 2 * '3', '10' < '9', '10' < 9, 1.5 + '1.25'
=> (3,6,t,f,2.75); SELECT 1
SELECT '1.5' + 2
=> ERROR 22P02
SELECT '1' + '2'
=> ERROR 42725
SELECT 'a'::text + 1
=> ERROR 42883
SELECT 1 = true
=> ERROR 42883
SELECT true::int, 2::bool, 'yes'::bool, true::text
=> (1,t,t,true); SELECT 1
SELECT true::bigint
=> ERROR 42846
