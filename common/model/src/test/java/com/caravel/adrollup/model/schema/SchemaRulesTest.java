package com.caravel.adrollup.model.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.event.Amount;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaRulesTest {
  private static final String FILE =
      """
      {'dimensions': {'deal_id': {'type': 'string'}, 'page_url': {'type': 'string', 'rollup': false}},
       'event_types': {'viewable': {'metric': 'viewables'}},
       'amounts': {'fee_micros': {'money': true}},
       'metrics': {'viewability': 'viewables / impressions'}}""";
  private static final Schema SCHEMA = applyFile(Schema.BUILT_IN, FILE);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'dimensions': {'country': {'type': 'string'}}} | collides with the built-in field 'country'
      {'dimensions': {'eventid': {'type': 'string'}}} | collides with the built-in field 'event_id'
      {'dimensions': {'row_type': {'type': 'string'}}} | the built-in field 'row_type'
      {'dimensions': {'constructor': {'type': 'string'}}} | 'constructor'
      {'dimensions': {'dealid': {'type': 'string'}}} | collides with 'deal_id'
      {'dimensions': {'Deal': {'type': 'string'}}} | lower-case
      {'dimensions': {'deal_id': {'type': 'integer'}}} | never changes its type
      {'dimensions': {'size': {'type': 'float'}}} | dimensions.size.type
      {'dimensions': {'size': {'type': 'string', 'rolup': false}}} | unknown property 'rolup'
      {'amounts': {'deal_id': {'money': true}}} | never changes its type
      {'amounts': {'fee_micros': {'money': false}}} | never changes its type
      {'amounts': {'viewables': {'money': false}}} | collides with 'viewables'
      {'event_types': {'click': {'metric': 'taps'}}} | the built-in type 'click'
      {'event_types': {'tap': {'metric': 'clicks'}}} | collides with the built-in field 'clicks'
      {'event_types': {'viewable': {'metric': 'views'}}} | never changes its meaning
      {'metrics': {'viewability': 'viewables / clicks'}} | never changes its meaning
      {'metrics': {'a': 'b + 1', 'b': 'clicks * a'}} | a -> b -> a
      {'metrics': {'a': 'deal_id + 1'}} | 'deal_id' is not a metric
      {'metrics': {'a': 'clicks +'}} | at character 9
      {'metrics': {'a': 'clicks', 'a': 'events'}} | Duplicate field
      {'measures': {}} | unknown property 'measures'
      """)
  void refusesAFileAndSaysWhy(String file, String expectedMessage) {
    assertThatThrownBy(() -> applyFile(SCHEMA, file))
        .hasFieldOrPropertyWithValue("code", "invalid_schema")
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      dimensions | {'type': 'string'} | 64
      event_types | {'metric': 'count_%d'} | 13
      amounts | {'money': true} | 16
      metrics | 'clicks' | 128
      """)
  void acceptsFieldsUpToEachLimit(String section, String entry, int limit) {
    String entries =
        IntStream.range(0, limit)
            .mapToObj(index -> "'field_" + index + "': " + entry.formatted(index))
            .collect(Collectors.joining(", "));
    Schema full = applyFile(Schema.BUILT_IN, "{'%s': {%s}}".formatted(section, entries));

    assertThatThrownBy(
            () ->
                applyFile(full, "{'%s': {'last': %s}}".formatted(section, entry.formatted(limit))))
        .hasMessageContaining("'last' exceeds the limit of " + limit);
  }

  @Test
  void documentRestoresTheSchemaAndChangesNothingAsAFile() {
    Schema schema =
        applyFile(SCHEMA, "{'amounts': {'fee_micros': {'money': true, 'retired': true}}}");

    assertThat(schema.listAmounts()).isEqualTo(Amount.BUILT_IN);
    assertThat(SchemaDocument.readDocument(SchemaDocument.writeDocument(schema))).isEqualTo(schema);
    assertThat(applyFile(schema, SchemaDocument.writeDocument(schema).toString()))
        .isEqualTo(schema);
    assertThat(applyFile(schema, FILE)).isEqualTo(schema);
  }

  @Test
  void successorMustKeepEachNumber() {
    Schema other =
        applyFile(applyFile(Schema.BUILT_IN, "{'dimensions': {'size': {'type': 'string'}}}"), FILE);

    assertThatThrownBy(() -> SchemaRules.checkSuccessor(SCHEMA, other))
        .hasMessageContaining("'deal_id' is a string dimension with number=4");
  }

  @Test
  void eventKeepsItsValuesInJsonOrIsRefused() throws IOException {
    Event event =
        Event.builder("a", 5, EventType.fromCode(3), 7)
            .setDeclaredValue(SCHEMA.listDimensions().getLast(), "p")
            .setDeclaredAmount(Measure.ofAmount(2), -4)
            .build();
    ObjectNode json = new EventJson(SCHEMA).writeEvent(event);
    EventJson outdated =
        new EventJson(SCHEMA.retainFields(field -> !field.name().equals("page_url")));

    assertThat(new EventJson(SCHEMA).readEvent(json)).isEqualTo(event);
    assertThat(outdated.readEvent(json)).isNull();
    assertThatThrownBy(() -> outdated.writeEvent(event))
        .hasFieldOrPropertyWithValue("code", "schema_outdated");
  }

  private static Schema applyFile(Schema schema, String json) {
    SchemaFile file = SchemaFile.parseFile(json.replace('\'', '"'));
    return SchemaRules.activateFields(SchemaRules.applyFile(schema, file), file, 1_000);
  }
}
