//! Lists as people and their spreadsheets write them. `@` stands for an address.

use super::sheet::{MAX_ROWS, read};

fn paid(file: &str) -> Result<Vec<(String, u64)>, String> {
    let rows =
        read(&file.replace('@', "bcrt1qzyg3zyg3zyg3zyg3zyg3zyg3zyg3zyg3lgth6c")).map_err(|it| it.message)?;
    Ok(rows.into_iter().map(|it| (it.reference.to_string(), it.action.amount().0)).collect())
}

#[test]
fn every_usual_form_of_a_list_gives_the_same_payments() {
    for file in [
        "reference,address,amount\n007,@,0.0005 BTC\nb,@,125000000sat",
        "Reference , Address , Amount (BTC)\r\n 007 , @ , 0.0005 \r\n\r\n,,\r\n\"b\",\"@\",\"1.250\"\r\n",
        "sep=;\nreference;address;amount in BTC\n007;@;0,0005\nb;@;1,250\n",
        "amount_sat\tnote\taddress\tref\r50,000\t\"two\nlines\"\t@\t=\"007\"\r125,000,000\t\tbitcoin:@?amount=1.25\tb\r",
        "reference;address;amount [sats]\n007;@;50.000\nb;@;125.000.000,00\n",
        "reference|address|amountSat|currency\n007|@|50 000|BTC\nb|@|125000000.0|BTC\n",
        "reference,address,amount,unit,\n007,@,50000,sat,\nb,@,1.25,BTC,\n",
        "reference,address,amount,unit\n007,@,50000,sat\nb,@,125000000,sat\nTotal,,125050000,\n",
        "Payouts, January\n\nreference,address,BTC amount\n007,@,.0005\nreference,address,BTC amount\n# late, by hand\nb,@,1.25\nTotal,,1.2505\nExported on Friday\n",
    ] {
        assert_eq!(paid(file), Ok(vec![("007".into(), 50_000), ("b".into(), 125_000_000)]), "{file}");
    }
}

#[test]
fn a_small_amount_may_have_an_exponent() {
    for (cell, sats) in [("5E-05", 5_000), ("1.23e-05", 1_230), ("1.234E-05", 1_234), ("\"5,46E-06\"", 546)] {
        assert_eq!(paid(&format!("reference,address,amount_btc\na,@,{cell}")), Ok(vec![("a".into(), sats)]));
    }
}

#[test]
fn a_row_that_could_be_misread_is_named_by_its_line() {
    for (unit, row, cause) in [
        ("", "b,@,5", "give the unit"),
        ("(BTC)", "b,@,5000 sat", "another unit"),
        ("(BTC)", "b,@,5 ETH", "give the unit"),
        ("(BTC)", "b,@,\"1,500\"", "ambiguous"),
        ("(sat)", "b,@,500.000", "ambiguous"),
        ("(BTC)", "b,@,1,5", "more cells"),
        ("(sat),note", "b,@,500,000,", "more cells"),
        ("(sat)", "b,@,1.23457E+08", "rounded"),
        ("(BTC)", "b,@,0.30000000000000004", "precis"),
        ("(BTC)", "b,@,-1", "less than"),
        ("(BTC)", "b,@,(1)", "`(1)`"),
        ("(sat)", "b,@,5", "too little"),
        ("(BTC)", "b,@", "amount is missing"),
        ("(BTC)", "b", "amount is missing"),
        ("(BTC)", "b @q 1", "amount is missing"),
        ("(BTC)", ",@,1", "reference is empty"),
        ("(BTC)", "a,@,1", "also on line 2"),
        ("(BTC)", "1.23457E+11,@,1", "as a number"),
        ("(BTC)", "1.001,@,1", "as a number"),
        ("(BTC)", "NaN,@,1", "missing value"),
        ("(BTC)", "b,@,NaN", "not a number"),
        ("(BTC)", "b,@,1.23E-05", "rounded"),
        ("(BTC)", "1001.0,@,1", "as a number"),
        ("(BTC)", "\"1,001\",@,1", "as a number"),
        ("(BTC)", "'007,@,1", "mark for text"),
        ("(BTC)", "#REF!,@,1", "error"),
        ("(BTC)", "#b,@,1", "commented out"),
        ("(BTC)", "b,@q,1", "a character is wrong"),
        ("(BTC)", "b,bitcoin:@?amount=2,1", "the link asks for 2 BTC"),
        ("(BTC),note", "b,@,1,\"5 inch\nc,@,1,", "not closed"),
        ("(BTC),asset", "b,@,1,ETH", "not BTC or sat"),
        ("(BTC)", "Total,,3", "add up to"),
        ("(BTC)", "reference,address,amount (sat)", "differs"),
    ] {
        let first = if unit.is_empty() { "1000sat" } else { "1000" };
        let refusal =
            paid(&format!("reference,address,amount {unit}\r\na,@,{first}\r\n\r\n{row}\r\n")).expect_err(row);
        assert!(refusal.starts_with("line 4: ") && refusal.contains(cause), "{row}: {refusal}");
    }
}

#[test]
fn a_file_that_cannot_be_read_as_a_whole_says_why() {
    for (file, cause) in [
        ("\n", "empty"),
        ("a,@,1btc", "no header"),
        ("reference,address,amount\n", "no payments"),
        ("id,address,amount\na,@,1btc", "no column is named `reference`"),
        ("reference,address,amount (mBTC)\na,@,1", "no column is named `amount`"),
        ("reference,address,amount ($)\na,@,1btc", "no column is named `amount`"),
        ("reference,address,amount (BTC),amount (sat)\na,@,1,1000", "two columns"),
        ("a,@,1btc\nreference,address,amount\nb,@,1btc", "above the header"),
        ("reference;address;amount (BTC)\na;@;1.500", "ambiguous"),
        ("reference\taddress\tamount (BTC)\na\t@\t1.500\nb\t@\t0,5", "ambiguous"),
        ("reference\taddress\tamount (BTC)\na\t@\t1,500\nb\t@\t0.5", "ambiguous"),
        (&format!("reference,address,amount\n{}", "a,b,c\n".repeat(MAX_ROWS + 1)), "at most 100000 rows"),
    ] {
        let refusal = paid(file).expect_err(cause);
        assert!(refusal.contains(cause), "{file:.80}: {refusal}");
    }
}

/// Fails unless the list is refused for that line alone, and for that cause.
#[track_caller]
fn assert_refused(file: &str, line: u64, cause: &str) {
    let refusal = paid(file).expect_err(file);
    assert!(
        refusal.starts_with(&format!("line {line}: ")) && refusal.contains(cause) && !refusal.contains('\n'),
        "{file}: {refusal}"
    );
}

#[track_caller]
fn assert_amounts(file: &str, amounts: &[u64]) {
    assert_eq!(
        paid(file).map(|rows| Vec::from_iter(rows.iter().map(|it| it.1))),
        Ok(amounts.into()),
        "{file}"
    );
}

#[test]
fn a_fraction_of_a_satoshi_is_not_taken_for_thousands() {
    let list = |rows| format!("reference,address,amount (sat)\n{rows}");
    assert_refused(&list("a,@,25000.0\nb,@,812.375"), 3, "ambiguous");
    assert_refused(&list("a,@,25000\nb,@,812.375"), 3, "ambiguous");
    assert_refused(&list("a,@,25000\nb,@,\"812,375\""), 3, "ambiguous");
    assert_refused(&list("a,@,812.375"), 2, "ambiguous");
    assert_refused("reference;address;amount (sat)\na;@;25000,0\nb;@;812,375", 3, "ambiguous");
    assert_amounts(&list("a,@,\"25,000\"\nb,@,\"812,375\"\nc,@,900"), &[25_000, 812_375, 900]);
    assert_amounts("reference;address;amount (sat)\na;@;25.000\nb;@;812.375", &[25_000, 812_375]);
}

#[test]
fn a_column_for_what_came_in_is_not_paid() {
    for (headings, cause) in [
        ("amount_in,amount_out", "no column is named `amount`"),
        ("in amount,fee", "no column is named `amount`"),
        ("amount_in_btc,amount_out_btc", "could be what to pay"),
        ("Amount In (BTC),Out (BTC)", "could be what to pay"),
    ] {
        assert_refused(&format!("reference,address,{headings}\na,@,5 BTC,0.5 BTC"), 1, cause);
    }
    assert_amounts("reference,address,amount_in,amount\na,@,5 BTC,0.5 BTC", &[50_000_000]);
}

#[test]
fn a_row_whose_cells_may_have_moved_is_refused() {
    for (header, rows, cause) in [
        ("reference,address,amount (sat),note", "a,@,25000,rent\nb,@,750,000", "`750` or `750,000`"),
        ("reference,address,amount (BTC),note", "a,@,0.5,rent\nb,@,1,25", "`1` or `1,25`"),
        ("reference,address,amount (sat),id,note", "a,@,25000,17,rent\nb,@,750,250,18", "`750` or `750,250`"),
        ("reference,address,usd,amount (BTC),note", "a,@,900,0.01,rent\nb,@,1,250,0.02", "`250` or `0.02`"),
        ("reference,address,name,amount (sat),id", "a,@,Al,25000,7\nb,@,25000,700", "`25000` or `700`"),
        ("address,amount (BTC),name,reference,note", "@,1,Al,a-1\n@,1,Smith,John,a-2", "`John` or `a-2`"),
        (
            "address,name,reference,amount (sat),note",
            "@,Al,1001,25000,rent\n@,Smith,John,1002,25000",
            "`John` or `1002`",
        ),
        (
            "address,name,reference,amount (sat),id",
            "@,Al,1001,25000,700\n@,1002,25000,701",
            "`25000` or `701`",
        ),
        ("reference,address,amount (sat),customer id", "a,@,25000,17\nb,@,750,000", "`750` or `750,000`"),
        ("reference,address,amount (sat),customer id", "a,@,25000,17\nb,@,750,500", "`750` or `750,500`"),
        (
            "reference,address,amount (sat),note",
            "a,@,25000,rent\nb,@,750,000 rent",
            "`750` or `750,000 rent`",
        ),
        ("reference,address,amount (BTC),usd", "a,@,0.5,20000\nb,@,1,25", "`1` or `1,25`"),
        (
            "address,amount (BTC),usd,reference,note",
            "@,0.01,900,1001,rent\n@,0.02,1,800,1002",
            "`800` or `1002`",
        ),
        ("address,amount (BTC),name,reference,note", "@,1,Al,a-1,\n@,1,a-2,rent", "`a-2` or `rent`"),
    ] {
        assert_refused(&format!("{header}\n{rows}"), 3, cause);
    }
    assert_refused("reference,address,amount (BTC),note\na,@,1,25", 2, "`1` or `1,25`");
}

#[test]
fn a_number_beside_the_amount_or_a_comma_at_the_end_is_no_slip() {
    for (rest, rows) in [
        (",customer", "a,@,1,25\nb,@,0.5,26\nTotal,,1.5"),
        (",customer id", "a,@,1,25\nb,@,0.5,26\nTotal,,1.5"),
        (",customer,name", "a,@,1,25,Al\nb,@,0.5,26,Bo"),
        (",customer,fee,name", "a,@,1,25,300,Al\nb,@,0.5,26,300,Bo"),
        (",note", "a,@,\"1\",25\nb,@,0.5,rent"),
        (",date", "a,@,1,2027-01-05,\nb,@,0.5,2027-01-06,"),
        (",customer", "a,@,1,25,\nb,@,0.5,26,\nTotal,,1.5,,"),
    ] {
        assert_amounts(&format!("reference,address,amount (BTC){rest}\n{rows}"), &[100_000_000, 50_000_000]);
    }
    assert_amounts("reference,address,amount (BTC),customer_id\na,@,1,25\nTotal,,1", &[100_000_000]);
    for file in [
        "address,amount (BTC),reference,name\n@,1,1001,Alice\n@,2,1002,Bob",
        "reference,address,amount (BTC),customer id\na,@,1,1042\nb,@,2.0,\nTotal,,3",
        "reference,address,date,amount (BTC),usd\na,@,2027-01-05,1.0,95000.50\nb,@,2027-01-05,2,",
        "address;amount (BTC);name;reference;date\n@;1;Al;rent;2027-01-05\n@;2;Bo;wage-jan;2027-01-05",
    ] {
        assert_amounts(file, &[100_000_000, 200_000_000]);
    }
    for file in [
        "reference,address,date,amount (sat),fee\na,@,2027-01-05,25000,300\nb,@,2027-01-06,30000,",
        "address,amount (sat),name,reference,id\n@,25000,Al,3f2a77,17\n@,30000,Bo,104233,18",
        "address,amount (sat),name,reference,date\n@,25000,Al,a-1,2027-01-05\n@,30000,Bo,rent,2027-01-06",
    ] {
        assert_amounts(file, &[25_000, 30_000]);
    }
    assert_amounts("address,amount (BTC),reference\n@,1,25", &[100_000_000]);
}

#[test]
fn a_total_must_be_right_wherever_it_stands() {
    let list = |end| format!("reference,address,amount (BTC)\na,@,50\nSubtotal,,50\nb,@,1.25\n{end}");
    for wrong in [
        "Grand total,,1.25",
        "Total,,1.25",
        "Total,1.25",
        "Total,-1.25",
        "Total amount 9",
        "Total BTC 9",
        "Total: 9 (2 payments)",
        "Total payments: 9",
        ",,Total,1.25",
        "Total: 9 BTC",
        "Total for May: 9",
        "Total 9 BTC in 2 payments",
        "Total (BTC),,9",
    ] {
        assert_refused(&list(wrong), 5, "add up to 51.25 BTC");
    }
    assert_refused(&list("Total,@,51.25"), 5, "may be a sum");
    for right in [
        "Subtotal,,1.25\nGrand total,,51.25",
        "Total,51.25",
        "Total: 5125000000 sat",
        "Total,2,51.25",
        "Total: 2 payments",
        "Total payments: 2",
        "Total in USD: 285000.00",
        "Total for week 5",
        "Totals for May 2027",
    ] {
        assert_amounts(&list(right), &[5_000_000_000, 125_000_000]);
    }
}

#[test]
fn a_quotation_mark_that_is_not_closed_swallows_no_row() {
    for rows in [
        "a,\"Bob,@,0.2\nb,\"Carol\",@,3",
        "a,\"Bob,@q,0.2\nb,\"Carol,@,3",
        "a,\",@,0.2\nb,\",@,3",
        "a,\"Bob,bcrt 1qzy g3zy,0.2\nb,\"Carol,@,3",
    ] {
        assert_refused(&format!("reference,name,address,amount (BTC)\n{rows}"), 2, "not closed");
    }
    for rest in ["\"\nb,@,2,\"", "\"rent\nb,x,2,\"rent", "\"rent\nTotal,,9,\n"] {
        assert_refused(&format!("reference,address,amount (BTC),note\na,@,1,{rest}"), 2, "not closed");
    }
    assert_refused("address|amount (BTC)|reference|name\n@|1|\"a|Al", 2, "not closed");
    assert_refused("reference,address,amount (BTC)\na,@,\"1\"5", 2, "not closed");
    assert_refused("reference,address,amount (BTC),\"note\na,@q,1,\"x\"\nb,@,1,", 1, "not closed");
}

#[test]
fn a_row_that_is_commented_out_is_not_paid() {
    for row in ["#bob,b,@,1", "# bob,b,@,1", "//bob,b,@,1", "#,b,@,1", "-- ,b,@,1", "bob,#b,@,1"] {
        assert_refused(&format!("name,reference,address,amount (BTC)\nal,a,@,1\n{row}"), 3, "commented out");
    }
    assert_refused("reference,address,amount (BTC)\n#order-1,@,1", 2, "commented out");
    assert_amounts("reference,address,amount (sat)\n\"#1001\",@,1000\n\"#1002\",@,2000", &[1_000, 2_000]);
    assert_amounts("order,reference,address,amount (sat)\n\"#1001\",a,@,1000\n,b,@,2000", &[1_000, 2_000]);
    assert_amounts("address,reference,amount (sat)\n@,#a,1000\n@,#b,2000", &[1_000, 2_000]);
}

#[test]
fn every_faulty_line_is_named() {
    let rows = String::from_iter((0..30).map(|it| format!("order-{it},@,5\n")));
    let refusal = paid(&format!("reference,address,amount (sat)\n{rows}")).unwrap_err();
    assert!((2..32).all(|line| refusal.contains(&format!("line {line}: 5 sat is too little"))), "{refusal}");
}

#[test]
fn a_comma_too_many_is_noticed_although_it_pushes_only_an_empty_cell_beyond_the_header() {
    assert_refused("reference,address,amount (BTC),tx id\na,@,0.5,\nb,@,2,25,\nc,@,0.7,", 3, "more cells");
    assert_refused("reference,address,amount (BTC),tx id\na,@,1,5,", 2, "more cells");
    assert_refused("reference,address,amount (sat),customer\na,@,5000,234\nb,@,750,500,", 3, "more cells");
    assert_refused(
        "address,name,reference,amount (sat),id\n@,x1,a1,5000,\n@,x,y1,7000,6000,",
        3,
        "more cells",
    );
    assert_amounts("reference,address,amount (sat),customer\na,@,5000,234,\nb,@,7000,,", &[5_000, 7_000]);
}

#[test]
fn a_comma_before_the_amount_is_noticed_although_every_row_has_it() {
    assert_refused("reference,address,street,amount (BTC),note\na,@,Main St, 12,0.25,", 2, "more cells");
    assert_refused("reference,address,date,amount (sat),note\na,@,Jan 9, 2027,250000,", 2, "more cells");
    assert_amounts("reference,address,date,amount (sat),,\na,@,Jan 9,250000,,", &[250_000]);
}

#[test]
fn a_total_that_a_comma_has_cut_and_a_comment_over_several_rows_are_refused() {
    assert_refused("reference,address,amount (BTC)\na,@,1\nb,@,2\nTotal,,3,5", 4, "more cells");
    assert_refused("reference,address,amount (BTC)\n<!-- on hold\nb,@,2\nfor now -->", 2, "commented out");
    assert_refused(
        "reference,address,amount (BTC)\na,@,1\n/* on hold\nb,@,2\nuntil Monday */",
        3,
        "commented out",
    );
}

#[test]
fn an_amount_with_a_comma_is_not_cut_short_in_a_row_that_omits_its_last_column() {
    let rows = paid("reference,address,amount (BTC),customer\na,@,0.5,26\nb,@,1,25");
    assert!(rows.ok().is_none_or(|it| it[1].1 == 125_000_000), "the amount is cut short");
}

#[test]
fn a_list_of_numbered_rows_that_are_all_commented_out_is_not_paid() {
    assert!(paid("reference,address,amount (sat)\n#1,@,1000\n#2,@,2000").is_err(), "the comments are paid");
}

#[test]
fn an_order_number_that_begins_the_line_may_be_a_comment_in_any_column() {
    assert_refused("order,reference,address,amount (sat)\n#1001,a,@,1000\n,b,@,2000", 2, "quotation marks");
}

#[test]
fn a_row_that_is_as_sound_without_its_last_cell_is_refused() {
    for (rest, rows, cause) in [
        ("amount (BTC),customer id", "a,@,0.5,26\nb,@,1,25", "`1` or `1,25`"),
        ("amount (BTC),customer", "a,@,0.5,17,\nb,@,1,25,", "`1` or `1,25`"),
        ("amount (BTC),customer,fee", "a,@,0.5,26,30\nb,@,1,25,27", "`1` or `1,25`"),
        ("amount (BTC),customer,name,note", "a,@,0.5,26,Al,rent\nb,@,1,25,,Bo", "`1` or `1,25`"),
        ("amount (sat),customer", "a,@,5000,234\nb,@,750,500", "`750` or `750,500`"),
        ("usd,amount (BTC),customer", "a,@,900,0.01,26\nb,@,1,250,0.02", "`250` or `0.02`"),
    ] {
        assert_refused(&format!("reference,address,{rest}\n{rows}"), 3, cause);
    }
}

#[test]
fn a_total_bears_out_only_its_own_rows_and_only_if_it_cannot_have_been_cut() {
    let list = |rows| format!("reference,address,amount (BTC),customer id\n{rows}");
    assert_refused(&list("a,@,1,25\nTotal,,1\nb,@,2,26"), 4, "`2` or `2,26`");
    assert_refused(&list("a,@,1,25\nSubtotal\nb,@,2,26\nSubtotal,,2"), 2, "`1` or `1,25`");
    assert_refused(&list("a,@,1,25\nTotal payments: 1"), 2, "`1` or `1,25`");
    assert_refused(&list("a,@,1.0,25\nb,@,2.0,26\nTotal,,3,5"), 4, "`3` or `3,5`");
}

#[test]
fn a_right_total_may_have_another_total_beside_it() {
    let rows = paid("reference,address,amount (BTC),usd\na,@,1.5,142500\nb,@,0.5,47500\nTotal,,2,190000");
    assert!(rows.is_ok(), "a sound list is refused");
}

#[test]
fn a_total_bears_out_no_row_if_it_may_be_a_count_or_as_cut_as_they_are() {
    let list = |rows| format!("reference,address,amount (BTC),customer id\n{rows}");
    assert_refused(&list("a,@,1.0,50\nb,@,1,25\nTotal: 2"), 3, "`1` or `1,25`");
    assert_refused(&list("a,@,1.0,50\nb,@,1,25\nTotal,,2,75"), 3, "`1` or `1,25`");
    assert_amounts(&list("a,@,1.0,50\nb,@,1,25\nTotal: 2 BTC"), &[100_000_000; 2]);
}

#[test]
fn a_name_that_ends_with_a_comma_and_a_number_is_not_taken_for_an_amount() {
    let list = |rows| format!("reference,address,name,amount (sat),fee\n{rows}");
    assert_refused(&list("a,@,Bo,5000,200\nb,@,Al, 25000,3000"), 3, "`25000` or `3000`");
    assert_refused(&list("a,@,Bo,5000\nb,@,Al,25000,3000"), 3, "`25000` or `3000`");
    for sound in ["a,@,Bo,5000,200\nb,@,Al,25000,300", "a, @, Bo, 5000, 200\nb, @, Al, 25000, 300"] {
        assert_amounts(&list(sound), &[5_000, 25_000]);
    }
}

#[test]
fn a_row_that_lacks_its_reference_or_its_amount_is_not_paid_from_the_next_column() {
    for (header, rows, cause) in [
        ("address,reference,amount (BTC),usd", "@,a-1,0.001,50.00\n@,0.0005,25.00", "`0.0005` or `25.00`"),
        (
            "address,reference,amount (BTC),usd",
            "@,1,0.001,50.00\n@,0.0005,25.00\n@,3,0.002,100.00",
            "`0.0005` or `25.00`",
        ),
        (
            "address,reference,amount (sat),id,note",
            "@,a-1,5000,700\n@,6000,701\n@,a-3,7000,702",
            "`6000` or `701`",
        ),
        ("reference,address,amount (BTC),usd,name", "a,@,0.001,50.00,Al\nb,@,25.00,Bo", "the next column"),
        (
            "reference;address;amount (BTC);usd",
            "a;@;0,001;50,00\nb;@;25,00\nc;@;0,002;100,00",
            "the next column",
        ),
        ("reference,address,amount (BTC),usd", "a,@,0.001,50.00\nb,@,25.00", "the next column"),
        (
            "reference,address,amount (BTC),usd",
            "a,@,0.001,50.25\nb,@,25.5\nc,@,0.002,100.75",
            "the next column",
        ),
        ("reference,address,amount (BTC),usd", "a,@,0.002,100\nb,@,25\nc,@,0.004,200", "the next column"),
        ("address,amount (BTC),reference,name", "@,0.5,a-1,Al\n@,0.5,Bo\n@,0.5,a-3,Cy", "the next column"),
        (
            "address,reference,amount (sat),note",
            "@,a-1,50000\n@,a-2,1002,6000\n@,a-3,7000,rent",
            "`1002` or `6000`",
        ),
    ] {
        assert_refused(&format!("{header}\n{rows}"), 3, cause);
    }
}

#[test]
fn a_row_may_leave_out_its_last_cells() {
    for (header, rows) in [
        ("address,reference,amount (sat),id", "@,a-1,5000,234\n@,a-2,6000\n@,a-3,7000,236"),
        ("reference,address,amount (sat),usd,name", "a,@,5000,5.00,Al\nb,@,6000,6.00\nc,@,7000"),
        ("reference,address,amount (sat),id,note", "a,@,5000,1001,rent\nb,@,6000,1002\nc,@,7000,1003,rent"),
        ("reference,address,amount (sat),id", "a,@,5000,1001\nb,@,6000,\nc,@,7000,1003"),
        ("reference,address,amount (sat),id", "a,@,5000,1001\nb,@,6000\nc,@,7000,1003\nTotal,,18000"),
        ("address,amount (sat),reference,name", "@,5000,a-1,Al\n@,6000,a-2\n@,7000,a-3,Cy"),
        ("address,amount (sat),reference,name", "@,5000,a-1,Al\n@,6000,refund-7\n@,7000,a-3,Cy"),
    ] {
        assert_amounts(&format!("{header}\n{rows}"), &[5_000, 6_000, 7_000]);
    }
}

#[test]
fn a_total_must_be_right_although_it_has_a_remark_or_stands_above_the_header() {
    const ROWS: &str = "reference,address,amount (BTC)\na,@,0.5\nb,@,10";
    for label in ["Total (excl. fees): ", "Total without fees: ", "Total payout ", "Total to be sent "] {
        assert_refused(&format!("{ROWS}\n{label}1.5"), 4, "add up to 10.5 BTC");
        assert_amounts(&format!("{ROWS}\n{label}10.5"), &[50_000_000, 1_000_000_000]);
    }
    assert_refused(&format!("{ROWS}\nTotal payout 15"), 4, "add up to 10.5 BTC");
    for label in ["Total,,", "Total: ", "Total amount: ", "Total to pay:,", "Grand total (BTC),"] {
        assert_refused(&format!("{label}1.5\n{ROWS}"), 1, "add up to 10.5 BTC");
        assert_amounts(&format!("{label}10.5\n{ROWS}\nTotal,,10.5"), &[50_000_000, 1_000_000_000]);
    }
    for (title, end) in [
        ("Total paid last month: 3.5", "Total fees: 0.001"),
        ("Total: 2 payments", "Total (incl. fees): 10.501"),
        ("Total: 2", "Total in USD (excl. fees): 997500.00"),
        ("Totals for May 2027", "Totals for 15.05"),
    ] {
        assert_amounts(&format!("{title}\n{ROWS}\n{end}"), &[50_000_000, 1_000_000_000]);
    }
}

#[test]
fn a_second_column_for_the_unit_must_agree_with_the_first() {
    let list = |heading, cell| format!("reference,address,amount,currency,{heading}\na,@,0.5,BTC,{cell}");
    for (heading, cell) in [("units", "mBTC"), ("Denomination", "sat")] {
        assert_refused(&list(heading, cell), 2, "another unit");
    }
    for cell in ["BTC", "", "12", "hours"] {
        assert_amounts(&list("units", cell), &[50_000_000]);
    }
}

#[test]
fn a_number_after_the_amount_in_its_cell_is_not_taken_for_more_decimals() {
    let list = |cell| format!("reference,address,amount (BTC)\na,@,{cell}");
    for cell in ["0.5 1", "0.25 12", "0.125 2027"] {
        assert_refused(&list(cell), 2, "without gaps");
    }
    for cell in ["0.012 345 6", "0.01 234 560", "0.0123 4560"] {
        assert_amounts(&list(cell), &[1_234_560]);
    }
}

#[test]
#[should_panic(expected = "the dollars are paid as BTC")]
fn a_row_that_lacks_its_amount_is_not_paid_although_no_longer_row_gives_it_away() {
    assert!(paid("reference,address,amount (BTC),usd\na,@,25.00").is_err(), "the dollars are paid as BTC");
}

#[test]
fn a_date_or_other_money_beside_the_word_total_stops_no_list() {
    for (title, end) in [
        ("Totals 2027", "Totals approved by J. Smith 09.01.2027"),
        ("Total 31.01.2027", "Total fees (not included): 0.0003"),
        ("Total,31.01.2027", "Total fees excl. VAT: 0.0003"),
        ("Total,USD,30000.00", "Total commission 0.003"),
        ("Total ($),30000.00", "Total $ 30000.00"),
        ("Total: 30000.00 CAD", "Total CAD 41000.50"),
        ("Total:,0.5,30000.00", ""),
        ("Total,0.5,,1", ""),
    ] {
        assert_amounts(
            &format!("{title}\nreference,address,amount,unit\na,@,0.5,BTC\nTotal,,0.5\n{end}"),
            &[50_000_000],
        );
    }
}
